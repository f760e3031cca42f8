import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID
from kestrel.cli.commands.dataset import dataset
from kestrel.client import route
from kestrel.model.names import Did


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
@click.option("--complete", is_flag=True, help="Only the stores that have every file.")
def stores(did: Did, complete: bool) -> None:
    """Show which stores hold a dataset or container, and whether they hold all of it."""
    output.listing(
        (one for one in connect().get(route("v1", "collections", *did, "stores")) if one["complete"] or not complete),
        ["store", "complete", "whole datasets", "files", "size"],
        lambda one: [
            *(one["store"], one["complete"], f"{one['complete_datasets']:,}/{one['datasets']:,}"),
            *(one["files"], output.size(one["bytes"])),
        ],
        empty=f"No store has {'all' if complete else 'any'} of it.",
    )
