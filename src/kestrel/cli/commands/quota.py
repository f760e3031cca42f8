import click

from kestrel.cli import cli, connect, output
from kestrel.client import route
from kestrel.model.units import parse_size


@cli.group()
def quota() -> None:
    """See and set how much an account's rules may keep.

    Some limit must cover a store, and all that cover it must hold.
    """


@quota.command("list")
@click.argument("account", required=False)
def list_quotas(account: str | None) -> None:
    """List an account's limits and their use. The default is your own."""
    client = connect()
    account = account or client.whoami()
    output.listing(
        client.get(route("v1", "accounts", account, "quotas")),
        ["where", "used", "limit", "left"],
        lambda one: [
            one["where"],
            output.size(one["used"]),
            "unlimited" if one["limit"] is None else output.size(one["limit"]),
            None if one["limit"] is None else output.size(max(one["limit"] - one["used"], 0)),
        ],
        empty=f"{account} has no quota. An administrator can give one: kestrel quota set {account} EXPRESSION SIZE",
    )


@quota.command("set")
@click.argument("account")
@click.argument("expression")
@click.argument("size")
def set_quota(account: str, expression: str, size: str) -> None:
    """Limit an account's bytes at the stores that match.

    SIZE has a unit, as in 50TB, or is `unlimited`.
    """
    limit = None if size.lower() == "unlimited" else parse_size(size)
    connect().post(
        route("accounts", account, "limits", "global", expression), {"bytes": -1 if limit is None else limit}
    )
    output.show(
        {"account": account, "where": expression, "limit": limit},
        f"{account} may keep {'any amount' if limit is None else output.size(limit)} at {expression}.",
    )


@quota.command()
@click.argument("account")
@click.argument("expression")
def remove(account: str, expression: str) -> None:
    """Remove a limit. Stores that no other limit covers are then closed to the account."""
    connect().delete(route("accounts", account, "limits", "global", expression))
    output.show({"account": account, "where": expression}, f"Removed the limit of {account} at {expression}.")
