import csv
import sys
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any, TypeVar

import click
import msgspec

from kestrel.cli import cli, connect, output
from kestrel.client.transport import route
from kestrel.model.audit import DarkState, Dump, DumpState, LossOutcome
from kestrel.model.findings import DarkFinding, Loss, StoreAudit

T = TypeVar("T")

GLIMPSE = 10  # Files of each kind that `show STORE` lists.
STILL_DARK = [DarkState.SUSPECTED, DarkState.CONFIRMED, DarkState.HELD, DarkState.CONDEMNED, DarkState.DELETING]
LOSS_HEADINGS = ["file", "store", "owner", "size", "outcome", "found", "evidence"]
DARK_HEADINGS = ["path", "size", "state", "dumps", "since", "note"]


@cli.group()
def audit() -> None:
    """Compare the catalogue with the stores: dumps, lost files and dark files."""


def streamed(kind: type[T], path: str, **query: Any) -> Iterator[T]:
    return (msgspec.convert(item, kind) for item in connect().stream("GET", path, query=query))


def audits_of(store: str | None) -> list[StoreAudit]:
    return msgspec.convert(connect().get("/v1/audit", store=store), list[StoreAudit])


def describe(dump: Dump) -> str:
    if dump.state is not DumpState.JUDGED:
        return f"{dump.state}{f': {dump.note}' if dump.note else ''}"
    found = f"{dump.missing:,} missing, {dump.differing:,} differing, {dump.unlisted:,} unlisted"
    return f"{output.plural(dump.files or 0, 'file')}; {found}. {dump.note or ''}".rstrip()


def loss_row(loss: Loss) -> list[object]:
    found = output.when(loss.found_at)
    return [loss.did, loss.store, loss.owner, output.size(loss.bytes), loss.outcome, found, loss.evidence]


def dark_row(file: DarkFinding) -> list[object]:
    dumps = " and ".join(str(dump) for dump in (file.first_dump, file.second_dump) if dump)
    return [file.path, output.size(file.bytes), file.state, dumps, output.when(file.changed_at), file.note]


@audit.command()
@click.argument("store", required=False)
def show(store: str | None) -> None:
    """Show each store's last dump, its lost, dark and repaired files, and what waits for an operator.

    With a STORE, also list some of those files with their evidence.
    """
    audits = audits_of(store)
    output.show(audits, _print_audits)
    if store and not output.wants_json():
        if judged := audits[0].last_judged:
            output.heading(f"Dump {judged.id}, taken {output.when(judged.earliest)}")
            output.say(describe(judged))
        _glimpse("losses", store, LOSS_HEADINGS, map(loss_row, streamed(Loss, route("v1", "audit", store, "losses"))))
        _glimpse(
            "dark", store, DARK_HEADINGS, map(dark_row, streamed(DarkFinding, route("v1", "audit", store, "dark")))
        )


def _print_audits(audits: list[StoreAudit]) -> None:
    headings = ["store", "last dump", "probing", "lost", "repairing", "repaired", "dark", "dark size", "cleaned up"]
    output.table(headings, map(_audit_row, audits), empty="No stores.")
    if waiting := [f"{audit.store}: {line}" for audit in audits for line in audit.waiting]:
        output.heading("Waiting for an operator")
        output.say("\n".join(map(output.inline, waiting)))


def _audit_row(audit: StoreAudit) -> list[object]:
    dump, losses = audit.last_dump, audit.losses
    return [
        audit.store,
        f"{dump.id}: {dump.state}, from {output.when(dump.earliest or dump.received_at)}" if dump else None,
        audit.suspected,
        *(losses.get(outcome, 0) for outcome in (LossOutcome.LOST, LossOutcome.REPAIRING, LossOutcome.REPAIRED)),
        sum(audit.dark.get(state, 0) for state in STILL_DARK),
        output.size(audit.dark_bytes),
        audit.dark.get(DarkState.DELETED, 0),
    ]


def _glimpse(command: str, store: str, headings: list[str], rows: Iterable[list[object]]) -> None:
    if first := list(islice(rows, GLIMPSE + 1)):
        output.say()
        output.table(headings, first[:GLIMPSE])
        if len(first) > GLIMPSE:
            output.say(f"For the rest: kestrel audit {command} {store}")


@audit.command()
@click.argument("store")
@click.option("--outcome", type=click.Choice([str(one) for one in LossOutcome]), multiple=True)
def losses(store: str, outcome: tuple[str, ...]) -> None:
    """List the replicas that a store has lost, with the evidence and what became of each."""
    output.listing(streamed(Loss, route("v1", "audit", store, "losses"), outcome=outcome), LOSS_HEADINGS, loss_row)


@audit.command()
@click.argument("store")
@click.option("--state", type=click.Choice([str(one) for one in DarkState]), multiple=True)
def dark(store: str, state: tuple[str, ...]) -> None:
    """List the files that a store has, or had, and the catalogue lacks, with the dumps that showed them."""
    output.listing(streamed(DarkFinding, route("v1", "audit", store, "dark"), state=state), DARK_HEADINGS, dark_row)


@audit.command()
@click.argument("store")
def dumps(store: str) -> None:
    """List a store's dumps, newest first."""
    output.listing(
        msgspec.convert(connect().get(route("v1", "audit", store, "dumps")), list[Dump]),
        ["dump", "name", "sender", "taken", "result"],
        lambda dump: [str(dump.id), dump.name, dump.sender, output.when(dump.earliest), describe(dump)],
    )


@audit.command()
@click.argument("store")
def manifest(store: str) -> None:
    """Print a store's dark files as a manifest for `kestrel register`, as after a restore.

    A file has a name only if Kestrel wrote its path and its bytes are whole. Remove the other lines, or name them.
    """
    files = connect().stream("GET", route("v1", "audit", store, "manifest"), timeout=600)
    if output.wants_json():
        output.listing(files, [], list)
    else:
        writer = csv.DictWriter(sys.stdout, ["did", "path", "bytes", "adler32"], lineterminator="\n")
        writer.writeheader()
        writer.writerows(files)
