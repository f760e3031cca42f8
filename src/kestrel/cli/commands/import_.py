from pathlib import Path

import click

from kestrel.cli import cli, connect, failures, output
from kestrel.cli.progress import Progress
from kestrel.client.importing.data import import_rucio
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.source import Rucio

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
PATIENCE = 600.0  # Files cannot be registered until the tokens from before an earlier import have expired.


@cli.group("import")
def import_() -> None:
    """Take over from another data manager, without moving a byte."""


@import_.command()
@click.option("--config", type=FILE, required=True, help="The rucio.cfg of a client of the Rucio to read.")
@click.option("--token-file", type=FILE, help="Holds a Rucio token, if the configuration has no password.")
def rucio(config: Path, token_file: Path | None) -> None:
    """Import a running Rucio's stores, accounts, limits, scopes, files, collections and rules.

    Each replica is checked at its store before it is listed. All expiry, erasure and deletion stop until an operator
    resumes them. Nothing is changed in Rucio. Repeat the command to resume, or to catch up.
    """
    source, client = Rucio(config, token_file), connect()
    client.patience = PATIENCE
    with Progress("Importing") as progress:

        def tell(what: str, count: int) -> None:
            progress.unit = what
            progress.reach(count)

        ledger = Ledger(tell)
        import_rucio(source, client, ledger)
    output.show({"imported": ledger.counts, "problems": ledger.problems}, lambda _: _print_counts(ledger))
    failures.exit_if_any(ledger.problems, "Mend these and repeat the command before you resume deletion.", noun="item")


def _print_counts(ledger: Ledger) -> None:
    output.table(["imported", "count"], ledger.counts.items())
    output.say("\nDeletion is paused. To resume, once Rucio is stopped: kestrel deletion resume")
