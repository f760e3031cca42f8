import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID, confirm, yes_option
from kestrel.cli.commands.dataset import dataset
from kestrel.client import route
from kestrel.model.names import Did
from kestrel.model.units import parse_duration


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
@click.argument("duration")
@yes_option
def lifetime(did: Did, duration: str, yes: bool) -> None:
    """Erase a dataset after a DURATION, as `kestrel erase` would. `forever` cancels that.

    At a terminal it asks first.
    """
    seconds = None if duration == "forever" else parse_duration(duration).total_seconds()
    if seconds == 0:
        raise click.UsageError(f"0 could mean now or never. For now: kestrel erase {did}. For never, say `forever`.")
    if seconds:
        confirm(f"ERASE {did} in {duration}, last copies included?", yes)
    had = {rule.id for rule in connect().rules(did)}
    connect().post(route("dids", *did, "meta", "lifetime"), {"value": seconds})
    text = "has no lifetime" if seconds is None else f"will be ERASED in {duration}, last copies included"
    if len(connect().get("/v1/erasures", did=str(did))) > bool(seconds):
        text += ". Another order may erase it SOONER" if seconds else ", and will still be ERASED"
        text += f". See: kestrel erase --list {did}"
    back = [rule for rule in connect().rules(did) if rule.id not in had]
    lines = [f"Rule {rule.id} is back{', with no end' * (not rule.expires_at)}." for rule in back]
    output.show({"did": str(did), "lifetime": seconds}, "\n".join([f"{did} {text}.", *lines]))
