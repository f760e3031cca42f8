import click

from kestrel.cli import connect, output
from kestrel.cli.commands.rule import SHORT_ID, rule
from kestrel.client import route
from kestrel.model.units import parse_duration


@rule.command()
@click.argument("rule_id", metavar="ID")
@click.option("--lifetime", metavar="DURATION", required=True, help="Counted from now, or `forever`.")
def update(rule_id: str, lifetime: str) -> None:
    """Change a rule."""
    client = connect()
    rule_id = client.rule_id(rule_id)
    seconds = None if lifetime == "forever" else round(parse_duration(lifetime).total_seconds())
    client.put(route("rules", rule_id), {"options": {"lifetime": seconds}})
    ends = "never ends" if seconds is None else f"ends in {lifetime}"
    output.show(client.rule(rule_id), f"Rule {rule_id[:SHORT_ID]} {ends}.")
