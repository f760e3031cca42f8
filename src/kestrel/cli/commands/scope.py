import click

from kestrel.cli import cli, connect, output
from kestrel.client import route


@cli.group()
def scope() -> None:
    """List and add scopes: the part of a name before the colon."""


@scope.command("list")
def list_scopes() -> None:
    """List the scopes and their owners."""
    output.listing(connect().get("/scopes/owner"), ["scope", "owner"], lambda one: [one["scope"], one["account"]])


@scope.command()
@click.argument("name", metavar="SCOPE")
@click.option("--owner", metavar="ACCOUNT", help="The default is your own account.")
def add(name: str, owner: str | None) -> None:
    """Add a scope. Only its owner makes names in it."""
    owner = owner or connect().whoami()
    connect().post(route("accounts", owner, "scopes", name))
    output.show({"scope": name, "account": owner}, f"Added the scope {name}, owned by {owner}.")
