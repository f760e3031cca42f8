import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID
from kestrel.cli.commands.dataset import dataset
from kestrel.client import route
from kestrel.model.names import Did


@dataset.command()
@click.argument("source", type=DID, metavar="SOURCE")
@click.argument("target", type=DID, metavar="NEW_DATASET")
@click.option("--files", "count", type=click.IntRange(min=1), required=True, help="How many files to draw.")
def sample(source: Did, target: Did, count: int) -> None:
    """Make a dataset from random files of a dataset or container."""
    client = connect()
    names = {"input_scope": source.scope, "input_name": source.name, "output_scope": target.scope}
    client.post("/dids/sample", names | {"output_name": target.name, "nbfiles": count})
    made = client.get(route("dids", *target))
    output.show(
        {"did": str(target), "files": made["length"], "bytes": made["bytes"]},
        f"Made {target} from {output.plural(made['length'], 'file')} of {source}, {output.size(made['bytes'])}.",
    )
