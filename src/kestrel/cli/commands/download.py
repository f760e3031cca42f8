import signal
import time
from pathlib import Path
from typing import IO

import click

from kestrel.cli import cli, connect, failures, output
from kestrel.cli.arguments import DID, dids_given, from_file_option, parallel_option
from kestrel.cli.progress import Progress
from kestrel.model.names import Did
from kestrel.model.spelling import suggestion
from kestrel.model.stores import as_place


@cli.command()
@click.argument("dids", metavar="[DID...]", nargs=-1, type=DID)
@click.option("--to", "folder", type=click.Path(file_okay=False, path_type=Path), default=".", help="The folder.")
@click.option("--where", metavar="EXPRESSION", help="Read only from these stores.")
@click.option("--site", envvar="KESTREL_SITE", show_envvar=True, help="Where you are, so that near stores come first.")
@click.option("--overwrite", is_flag=True, help="Replace local files that differ.")
@from_file_option
@parallel_option
def download(
    dids: tuple[Did, ...],
    folder: Path,
    where: str | None,
    site: str | None,
    overwrite: bool,
    from_file: IO[str] | None,
    parallel: int,
) -> None:
    """Download files, datasets or containers.

    Each file's checksum is checked before it gets its name. A replica that is missing or damaged is reported, and the
    next one is tried. Repeat the command to resume.
    """
    wanted = dids_given(dids, from_file)
    sites = {store["site"] for store in connect().get("/v1/stores")} if site else set()
    if site and as_place(site) not in map(as_place, sites):
        output.warn(f"No store is at the site {site!r}, so none counts as near.{suggestion(site, sites)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that no partial file stays.
    started = time.monotonic()
    with Progress("Downloading") as progress:
        done = connect().download(
            *wanted, to=folder, where=where, site=site, overwrite=overwrite, workers=parallel, watcher=progress
        )
    result = {
        "folder": folder,
        "downloaded": len(done.fetched),
        "bytes": done.size,
        "skipped": len(done.skipped),
        "files": {str(did): path for did, path in done.paths.items() if did not in done.failed},
        "reported": [{"did": str(did), "store": store} for did, store in sorted(done.reported)],
        "failed": (failed := {str(did): reason for did, reason in done.failed.items()}),
    }
    text = f"Downloaded and checked {output.moved(len(done.fetched), done.size, started)} to {folder}."
    output.show(result, text + (f" {len(done.skipped):,} already there." if done.skipped else ""))
    if renamed := [(did, path) for did, path in done.paths.items() if "~" in path.name]:
        did, path = renamed[0]
        output.warn(f"{output.plural(len(renamed), 'name')} could not be used as a path: {did} became {path.name}.")
    if done.reported:
        stores = ", ".join(sorted({store for _, store in done.reported}))
        output.warn(f"Reported {output.plural(len(done.reported), 'missing or damaged replica')} at {stores}.")
    # A list may be long, so it gets one line.
    recalled = [] if not done.on_tape else ["DID"] if from_file else dids
    recalls = [
        f"To recall from tape: kestrel rule add {did} --where type=disk --lifetime 7d --wait" for did in recalled
    ]
    failures.exit_if_any(failed, *recalls, passing=done.unanswered == done.failed.keys())
