import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID
from kestrel.cli.commands.dataset import dataset
from kestrel.client import route
from kestrel.model.names import Did
from kestrel.model.units import parse_duration


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
@click.argument("duration")
def lifetime(did: Did, duration: str) -> None:
    """Erase a dataset after a DURATION, as `kestrel erase` would. `forever` cancels that."""
    seconds = None if duration == "forever" else parse_duration(duration).total_seconds()
    connect().post(route("dids", *did, "meta", "lifetime"), {"value": seconds})
    text = "has no lifetime" if seconds is None else f"will be ERASED in {duration}, last copies included"
    if seconds is None and connect().get("/v1/erasures", did=str(did)):
        text += f", and will still be ERASED. See: kestrel erase --list {did}"
    output.show({"did": str(did), "lifetime": seconds}, f"{did} {text}.")
