import click

from kestrel.cli import cli, connect, output
from kestrel.client import route


@cli.group()
def scope() -> None:
    """List and add scopes, which stand before the colon in a name."""


@scope.command("list")
def list_scopes() -> None:
    """List the scopes and their owners."""
    output.listing(connect().get("/scopes/owner"), ["scope", "owner"], lambda one: [one["scope"], one["account"]])


@scope.command()
@click.argument("name", metavar="SCOPE")
@click.option("--owner", metavar="ACCOUNT", help="The default is your own account.")
def add(name: str, owner: str | None) -> None:
    """Add a scope. Its owner makes names in it, as do administrators and those who may register there."""
    owner = owner or connect().whoami()
    connect().post(route("accounts", owner, "scopes", name))
    output.show({"scope": name, "account": owner}, f"Added the scope {name}, owned by {owner}.")


@scope.command()
@click.argument("name", metavar="SCOPE")
@click.argument("account")
@click.option("--at", "store", metavar="STORE", required=True)
@click.option(
    "--under", metavar="FOLDER", multiple=True, help="Below the store's root, or / for all of it. The default is SCOPE."
)
def grant(name: str, account: str, store: str, under: tuple[str, ...]) -> None:
    """Let an account register files in this scope that already lie in some folders of a store.

    It can then take any file in them that Kestrel does not list, and erase it as its own.
    """
    right = connect().put("/v1/grants", {"scope": name, "account": account, "store": store, "under": under})
    output.show(right, f"{account} may register files of {name} at {store}, under {', '.join(right['under'])}.")


@scope.command()
@click.argument("name", metavar="SCOPE")
@click.argument("account")
@click.option("--at", "store", metavar="STORE", required=True)
def revoke(name: str, account: str, store: str) -> None:
    """Take back the right to register. What was registered stays."""
    connect().delete("/v1/grants", **(right := {"scope": name, "account": account, "store": store}))
    output.show(right, f"{account} may no longer register files of {name} at {store}.")


@scope.command()
def grants() -> None:
    """List who may register files, besides administrators."""
    output.listing(
        connect().get("/v1/grants"),
        ["scope", "account", "store", "under"],
        lambda one: [one["scope"], one["account"], one["store"], ", ".join(one["under"])],
        empty="Nobody.",
    )
