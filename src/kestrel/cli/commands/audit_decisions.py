from collections import Counter
from collections.abc import Iterable, Iterator
from typing import IO, Any

import click
import msgspec

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID, confirm, dids_given, from_file_option, listed_lines, yes_option
from kestrel.cli.commands.audit import LOSS_HEADINGS, audit, audits_of, loss_row, streamed
from kestrel.cli.progress import Progress
from kestrel.cli.root import Exit
from kestrel.client.batches import batches
from kestrel.client.transport import route
from kestrel.model.audit import DarkState
from kestrel.model.findings import Declaration, Loss, SoleCopy
from kestrel.model.names import Did

AT_ONCE = 1000


def _fail_if_any(complaints: Iterable[str]) -> None:
    if text := "\n".join(complaints):
        output.warn(text)
        click.get_current_context().exit(Exit.FAILED)


@audit.command()
@click.option("--account", help="Only this owner's.")
@click.option("--store", help="Only those that this store lost.")
@click.option("--written-off", is_flag=True, help="List those that are written off instead.")
def lost(account: str | None, store: str | None, written_off: bool) -> None:
    """List the files that have no copy left. They come back by themselves if their bytes do."""
    found = streamed(Loss, "/v1/lost", account=account, store=store, written_off=written_off or None)
    output.listing(found, LOSS_HEADINGS, loss_row, empty=f"No file is {'written off' if written_off else 'lost'}.")


@audit.command("write-off")
@click.argument("dids", type=DID, metavar="[FILE...]", nargs=-1)
@from_file_option
@yes_option
def write_off(dids: tuple[Did, ...], from_file: IO[str] | None, yes: bool) -> None:
    """Take lost files out of their datasets, so that those datasets' rules can be satisfied.

    Nothing is deleted. A file whose bytes turn up is put back.
    """
    names = [str(did) for did in dids_given(dids, from_file)]
    confirm(f"Write off {output.plural(len(names), 'file')}? Rules on the files themselves end.", yes, final=True)
    client = connect()
    answers = [
        answer for some in batches(names, AT_ONCE) for answer in client.post("/v1/lost/write-off", {"dids": some})
    ]
    output.show(answers, f"Wrote off {output.plural(sum(not one['error'] for one in answers), 'file')}.")
    _fail_if_any(one["error"]["ExceptionMessage"] for one in answers if one["error"])


@audit.command()
@click.argument("store")
@yes_option
def approve(store: str, yes: bool) -> None:
    """Let the dark files that are held at a store be deleted. To see them: kestrel audit dark STORE --state held"""
    if held := audits_of(store)[0].dark.get(DarkState.HELD, 0):
        confirm(f"Delete {output.plural(held, 'dark file')} at {store}?", yes, final=True)
        connect().call("POST", route("v1", "audit", store, "approve"), {"files": held}, timeout=600)
    output.show({"store": store, "approved": held}, f"Approved the deletion of {output.plural(held, 'dark file')}.")


@audit.command()
@click.argument("store")
@yes_option
def accept(store: str, yes: bool) -> None:
    """Believe a store that has lost its marker folder: it is mounted, and what it lacks is really gone."""
    confirm(f"Is the storage of {store} mounted, and are its missing files really gone?", yes)
    connect().post(route("v1", "audit", store, "accept"))
    advice = f"To unlist all that it had at once: kestrel audit declare-lost {store} --all"
    output.show({"store": store}, f"{store} gets a new marker. kestrel status says if its site must make it. {advice}")


@audit.command("declare-lost")
@click.argument("store")
@click.argument("names", metavar="[FILE|PATH...]", nargs=-1)
@click.option("--from-file", type=click.File(encoding="utf-8-sig"), help="Read files or paths from this list, or -.")
@click.option("--all", "whole", is_flag=True, help="Every replica at the store.")
@click.option("--reason", default="it is gone", help="What happened, for the history.")
@click.option("--dry-run", is_flag=True, help="Only list the sole copies and their owners.")
@yes_option
def declare_lost(
    store: str, names: tuple[str, ...], from_file: IO[str] | None, whole: bool, reason: str, dry_run: bool, yes: bool
) -> None:
    """Unlist replicas without asking their store, as when a disk server has died. Rules then copy them again.

    A mistake loses nothing: bytes are deleted only after another copy has been checked.
    """
    if whole == bool(names or from_file):
        raise click.UsageError("Name files or paths, or give --all.")
    if whole and not dry_run:
        confirm(f"Declare every replica at {store} lost?", yes)
    listed = None if whole else [*names, *(line for _, line in listed_lines(from_file))]
    if listed == []:
        raise click.UsageError("The list names no file.")
    replicas = size = 0
    sole: list[SoleCopy] = []
    unknown: list[str] = []
    with Progress("Counting" if dry_run else "Declaring", unit="replicas") as progress:
        for page in _declarations(store, listed, {"reason": reason, "dry_run": dry_run}):
            replicas, size = replicas + page.replicas, size + page.bytes
            sole += page.sole_copies
            unknown += page.unknown
            progress.reach(replicas, size)
    result = {"dry_run": dry_run, "replicas": replicas, "bytes": size, "sole_copies": sole, "unknown": unknown}
    output.show(result, lambda _: _print_declaration(store, replicas, size, sole, dry_run))
    _fail_if_any(f"Not available at {store}: {name}" for name in unknown)


def _declarations(store: str, names: list[str] | None, terms: dict[str, Any]) -> Iterator[Declaration]:
    client = connect()

    def ask(which: dict[str, Any]) -> Declaration:
        return msgspec.convert(client.post(route("v1", "audit", store, "declare-lost"), terms | which), Declaration)

    def declare(**which: object) -> Declaration:
        """The repeat of a call whose answer was lost finds nothing left. So each page is counted first."""
        counted, doubts = ask(which | {"dry_run": True}), client.doubts
        if terms["dry_run"]:
            return counted
        declared = ask(which | {"before": counted.before})
        return declared if client.doubts == doubts else counted

    if names is None:
        yield (page := declare(after=0))
        while page.next is not None:
            yield (page := declare(after=page.next, before=page.before))
    else:
        yield from (declare(names=some) for some in batches(dict.fromkeys(names), AT_ONCE))


def _print_declaration(store: str, replicas: int, size: int, sole: list[SoleCopy], dry_run: bool) -> None:
    if sole:
        output.table(["sole copy", "owner", "size"], ([one.did, one.owner, output.size(one.bytes)] for one in sole))
        output.say()
    owners = ", ".join(f"{owner} {count:,}" for owner, count in Counter(one.owner for one in sole).most_common())
    output.say(
        f"{'Would declare' if dry_run else 'Declared'} {output.plural(replicas, 'replica')} ({output.size(size)}) "
        f"lost at {store}, with {output.plural(len(sole), 'sole copy', 'sole copies')}{owners and f' ({owners})'}."
    )
    if dry_run:
        output.say("Nothing was changed.")
