import os
import time
from datetime import datetime
from typing import BinaryIO

import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import Parsed
from kestrel.cli.commands.audit import audit, describe
from kestrel.cli.progress import Progress
from kestrel.client import dumps
from kestrel.client.transport import route
from kestrel.model.audit import Dump, DumpState
from kestrel.model.errors import InvalidObject

INSPECTION = 15.0  # Seconds to wait for an auditor's first look.


def _parse_time(text: str) -> datetime:
    try:
        moment = datetime.fromisoformat(text.upper())
    except ValueError:
        raise InvalidObject(f"{text!r} is not a time such as 2027-01-05T12:00:00Z.") from None
    if moment.tzinfo is None:
        raise InvalidObject(f"{text!r} needs a time of day and a zone, as in 2027-01-05T12:00:00Z.")
    return moment


@audit.command()
@click.argument("store")
@click.argument("file", type=click.File("rb"))
@click.option("--taken-at", type=Parsed("TIME", _parse_time), help="When the listing began, if the file does not say.")
@click.option("--prefix", help="What its paths have in front of the store's root, if Kestrel cannot tell.")
@click.option("--wait", is_flag=True, help="Wait until it is judged, which is a grace period after it arrives.")
def submit(store: str, file: BinaryIO, taken_at: datetime | None, prefix: str | None, wait: bool) -> None:
    """Hand in a list of all the files at a store.

    It may have plain paths, delimited lines with size and checksum, or XML, and may be packed with gzip, bzip2 or xz.
    """
    client = connect()
    with Progress("Sending", size=os.fstat(file.fileno()).st_size, unit="parts") as progress:
        name = os.path.basename(file.name)[-300:]
        dump = dumps.submit(
            client, store, file, name, taken_at=taken_at, prefix=prefix, sent=lambda size: progress.advance(1, size)
        )
    started = time.monotonic()
    with Progress("Auditing", unit="dumps") as progress:
        while _is_worth_waiting_for(dump, wait, waited := time.monotonic() - started):
            time.sleep(min(1, 0.05 + waited / 10))
            dump = dumps.get(client, dump.id)
            progress.note = dump.state
            progress.reach(1)
    if dump.state is DumpState.REFUSED:
        raise InvalidObject(f"Dump {dump.id} was refused. {dump.note}", dump=dump.id)
    texts = {
        DumpState.RECEIVED: "saved, but no auditor has looked at it yet",
        DumpState.JUDGED: f"judged: {describe(dump).rstrip('.')}",
    }
    text = texts.get(dump.state, "accepted. What it lacks is looked for now, and dark files after the grace period")
    output.show(dump, f"Dump {dump.id} is {text}.\nFor the verdicts: kestrel audit show {store}")


def _is_worth_waiting_for(dump: Dump, to_the_end: bool, waited: float) -> bool:
    if to_the_end:
        return dump.state not in (DumpState.JUDGED, DumpState.REFUSED)
    return dump.state is DumpState.RECEIVED and waited < INSPECTION


@audit.command()
@click.argument("store")
def collect(store: str) -> None:
    """Have an auditor fetch the newest dump from the store's folder dumps/ now."""
    connect().post(route("v1", "audit", store, "collect"))
    output.show({"store": store}, f"An auditor will collect it. To follow: kestrel audit dumps {store}")
