from dataclasses import astuple
from pathlib import Path

import click

from kestrel.cli import cli, connect, failures, output
from kestrel.cli.progress import Progress
from kestrel.client.importing.job import Job
from kestrel.client.importing.ledger import Comparison, Ledger
from kestrel.client.importing.run import import_rucio
from kestrel.client.importing.source import Rucio
from kestrel.model.stores import how_to_mark

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
PATIENCE = 600.0  # Files cannot be registered until the tokens from before an earlier import have expired.
SHOWN = 20


def _renames(_context: click.Context, _option: click.Parameter, given: tuple[str, ...]) -> dict[str, str]:
    renames: dict[str, str] = {}
    for old, _, new in (one.partition("=") for one in given):
        if not (old and new) or renames.setdefault(old, new) != new:
            raise click.BadParameter("Give each attribute one new name, as in type=space.")
    return renames


@cli.group("import")
def import_() -> None:
    """Take over from another data manager, without moving a byte."""


@import_.command()
@click.option("--config", type=FILE, required=True, help="The rucio.cfg of a client of the Rucio to read.")
@click.option("--token-file", type=FILE, help="Holds a Rucio token, if the configuration has no password.")
@click.option(
    "--rename",
    "renames",
    metavar="OLD=NEW",
    multiple=True,
    callback=_renames,
    help="Gives an attribute another name, in stores and expressions together. Repeats remember it.",
)
@click.option("--dry-run", is_flag=True, help="Only report. Replicas are not checked, nor rules against quotas.")
def rucio(config: Path, token_file: Path | None, renames: dict[str, str], dry_run: bool) -> None:
    """Import a running Rucio's stores, accounts, limits, files, collections, metadata, rules and subscriptions.

    Each replica is checked at its store before it is listed. All expiry, erasure and deletion stop until an operator
    resumes them. Nothing is changed in Rucio. Repeat the command to resume, or to catch up.

    The report counts what Kestrel has no place for, and compares the stores that each expression picks in both systems.
    """
    source, client = Rucio(config, token_file), connect()
    client.patience = PATIENCE
    with Progress("Reading" if dry_run else "Importing") as progress:

        def tell(what: str, count: int) -> None:
            progress.unit = what
            progress.reach(count)

        ledger = Ledger(tell)
        import_rucio(Job(source, client, ledger, dry_run=dry_run), renames)
    report = {
        "dry_run": dry_run,
        "imported": ledger.counts,
        "not_imported": ledger.not_imported,
        "later_ends": ledger.later_ends,
        "renamed": ledger.renamed,
        "expressions": ledger.expressions,
        "not_exclusive": sorted(ledger.not_exclusive),
        "problems": ledger.problems,
    }
    output.show(report, lambda _: _print_report(ledger, dry_run=dry_run))
    advice = "Mend these first." if dry_run else "Mend these and repeat the command before you resume deletion."
    failures.exit_if_any(ledger.problems, advice, noun="item")


def _print_report(ledger: Ledger, *, dry_run: bool) -> None:
    output.table(["to import" if dry_run else "imported", "count"], ledger.counts.items())
    if ledger.not_imported:
        output.say()
        rows = [(what, one.count, one.example) for what, one in sorted(ledger.not_imported.items())]
        output.table(["not imported", "count", "for example"], rows)
    if ledger.later_ends:
        output.say()
        ends = [(did, *(end or "never" for end in astuple(one))) for did, one in sorted(ledger.later_ends.items())]
        output.table(["lifetime of", "in Rucio", "in Kestrel", "the later, which holds"], ends)
    if ledger.renamed:
        output.say()
        output.table(["attribute in Rucio", "in Kestrel"], sorted(ledger.renamed.items()))
    if ledger.expressions:
        output.say()
        _print_expressions(ledger.expressions)
    if ledger.not_exclusive:
        output.say(f"\n{how_to_mark(sorted(ledger.not_exclusive))} Stop Rucio first.")
    paused = "Deletion is paused. To resume, once Rucio is stopped: kestrel deletion resume"
    output.say(f"\n{'Nothing was changed.' if dry_run else paused}")


def _print_expressions(compared: list[Comparison]) -> None:
    """All that differ, and the first of the others."""
    unlike = [one for one in compared if one.only_rucio or one.only_kestrel]
    alike = [one for one in compared if not (one.only_rucio or one.only_kestrel)]
    output.table(
        ["expression in Rucio", "in Kestrel", "stores in both", "only in Rucio", "only in Kestrel"],
        [
            (one.in_rucio, one.in_kestrel, len(one.both), ", ".join(one.only_rucio), ", ".join(one.only_kestrel))
            for one in (*unlike, *alike[:SHOWN])
        ],
    )
    more = " --json lists them all." if len(alike) > SHOWN else ""
    output.say(f"{len(alike):,} of {len(compared):,} pick the same stores in both.{more}")
