import click

from kestrel.cli import cli, connect, output
from kestrel.client import route
from kestrel.model.units import parse_limit


@cli.group()
def quota() -> None:
    """See and set how much an account's rules may keep.

    Some limit must cover a store, and all that cover it must hold.
    """


@quota.command("list")
@click.argument("account", required=False)
@click.option("--all", "everyone", is_flag=True, help="Of every account.")
def list_quotas(account: str | None, everyone: bool) -> None:
    """List an account's limits and their use. The default is your own.

    HELD is the uploads and held copies that no rule pays for. LEFT is the room under that one limit for a rule on
    other files. A rule must fit every limit that covers its stores.
    """
    client = connect()
    account = None if everyone else account or client.whoami()
    output.listing(
        client.get("/v1/quotas", account=account),
        ["account", "where", "used", "held", "limit", "left"],
        lambda one: [
            one["account"],
            one["expression"],
            output.size(one["used"]),
            output.size(one["held"]),
            "unlimited" if one["limit"] is None else output.size(one["limit"]),
            None
            if one["limit"] is None
            else output.size(max(one["limit"] - one["used"] - one["held"] + one["spare"], 0)),
        ],
        empty=f"No quota. An administrator can give one: kestrel quota set {account or 'ACCOUNT'} EXPRESSION SIZE",
    )


@quota.command("set")
@click.argument("account")
@click.argument("expression")
@click.argument("size")
def set_quota(account: str, expression: str, size: str) -> None:
    """Limit an account's bytes at the stores that match.

    SIZE has a unit, as in 50TB, or is `unlimited`.
    """
    limit = parse_limit(size)
    connect().post(
        route("accounts", account, "limits", "global", expression), {"bytes": -1 if limit is None else limit}
    )
    output.show(
        {"account": account, "where": expression, "limit": limit},
        f"{account} may keep {'any amount' if limit is None else output.size(limit)} at {expression}, "
        "as far as its other limits allow.",
    )


@quota.command()
@click.argument("account")
@click.argument("expression")
def remove(account: str, expression: str) -> None:
    """Remove a limit. Stores that no other limit covers are then closed to the account."""
    connect().delete(route("accounts", account, "limits", "global", expression))
    output.show({"account": account, "where": expression}, f"Removed the limit of {account} at {expression}.")
