import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID, PAIR
from kestrel.client import route
from kestrel.model.metadata import as_text
from kestrel.model.names import Did


@cli.group()
def metadata() -> None:
    """Describe files, datasets and containers with keys and values, for `kestrel search` and subscriptions."""


@metadata.command()
@click.argument("did", type=DID, metavar="DID")
def show(did: Did) -> None:
    """Show a DID's metadata."""
    found = connect().get(route("dids", *did, "meta"), plugin="JSON")
    lines = [output.inline(f"{key} = {as_text(value)}") for key, value in found.items()]
    output.show(found, "\n".join(lines) or "No metadata.")


@metadata.command("set")
@click.argument("did", type=DID, metavar="DID")
@click.argument("pairs", type=PAIR, metavar="KEY=VALUE...", nargs=-1, required=True)
def set_keys(did: Did, pairs: tuple[tuple[str, str], ...]) -> None:
    """Set keys."""
    if "lifetime" in dict(pairs):
        raise click.UsageError("A lifetime erases data. To set one: kestrel dataset lifetime DID DURATION")
    connect().post(route("dids", *did, "meta"), {"meta": dict(pairs)})
    output.show(dict(pairs), f"Set {output.plural(len(dict(pairs)), 'key')} on {did}.")


@metadata.command()
@click.argument("did", type=DID, metavar="DID")
@click.argument("key")
def unset(did: Did, key: str) -> None:
    """Remove a key."""
    connect().call("DELETE", route("dids", *did, "meta"), query={"key": key})
    output.show({"removed": key}, f"Removed {key} from {did}.")
