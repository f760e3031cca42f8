import json
from collections import defaultdict

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import PAIR
from kestrel.client import route

account_option = click.option("--account", help="Whose subscription, if not yours. That account pays for its rules.")


def _path(account: str | None, name: str) -> str:
    return route("subscriptions", account or connect().whoami(), name)


@cli.group()
def subscription() -> None:
    """Give a rule to every new dataset or container that matches a filter."""


@subscription.command()
@click.argument("name")
@click.argument("sentence")
@click.option(
    "--match",
    "matches",
    type=PAIR,
    multiple=True,
    required=True,
    help="pattern, excluded_pattern, scope, account, did_type or a metadata key, and a regular expression.",
)
@click.option("--existing", is_flag=True, help="Apply it to the data that exists too.")
@click.option("--comment")
@account_option
def add(
    name: str,
    sentence: str,
    matches: tuple[tuple[str, str], ...],
    existing: bool,
    comment: str | None,
    account: str | None,
) -> None:
    """Add a subscription.

    For example: kestrel subscription add raw "one copy on tape" --match scope=demo --match 'pattern=raw\\.'
    """
    wanted = defaultdict(list)
    for key, value in matches:
        wanted[key].append(value)
    options = {"filter": wanted, "replication_rules": [{"sentence": sentence}], "comments": comment}
    client, path = connect(), _path(account, name)
    client.post(path, {"options": options | {"retroactive": existing}})
    output.show(next(client.stream("GET", path)), f"Added {name}. It applies to {'all' if existing else 'new'} data.")


@subscription.command("list")
def list_subscriptions() -> None:
    """List the subscriptions, with the matches whose rules could not be made yet."""
    output.listing(
        connect().stream("GET", "/subscriptions"),
        ["name", "account", "state", "filter", "rules", "waiting", "why"],
        lambda one: [
            *(one["name"], one["account"], one["state"].lower(), one["filter"]),
            "; ".join(
                rule.get("sentence") or f"{rule['copies']} of {rule['rse_expression']}"
                for rule in json.loads(one["replication_rules"])
            ),
            *(one["waiting"], one["error"]),
        ],
        empty="No subscriptions.",
    )


@subscription.command()
@click.argument("name")
@account_option
def apply(name: str, account: str | None) -> None:
    """Apply a subscription to the data that exists."""
    connect().put(_path(account, name), {"options": {"retroactive": True}})
    output.show({"name": name}, f"Applying {name} to existing data. To follow it: kestrel subscription list")


@subscription.command()
@click.argument("name")
@account_option
def remove(name: str, account: str | None) -> None:
    """Remove a subscription. The rules that it made stay."""
    connect().delete(_path(account, name))
    output.show({"name": name}, f"Removed {name}. The rules that it made stay.")
