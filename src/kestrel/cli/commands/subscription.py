import json
import re
from collections import defaultdict
from functools import partial
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import PAIR
from kestrel.client import route
from kestrel.model.errors import ScopeNotFound

_PLAIN_NAME = re.compile(r"[\w.-]+")
_SHELLS_WILDCARD = re.compile(r"(?<!\\)[\w/-]\*")

account_option = click.option("--account", help="Whose subscription, if not yours. That account pays for its rules.")
match_option = partial(
    click.option,
    "--match",
    "matches",
    type=PAIR,
    multiple=True,
    help="pattern, excluded_pattern, scope, account, did_type or a metadata key, and a regular expression.",
)


def _filter(matches: tuple[tuple[str, str], ...]) -> dict[str, list[str]]:
    wanted = defaultdict(list)
    for key, value in matches:
        if slip := _SHELLS_WILDCARD.search(value):
            raise click.UsageError(
                f"{value!r} is a regular expression, in which {slip[0]} is any number of {slip[0][0]!r}, even none. "
                "Write .* for any text, or {0,} for that repeat."
            )
        wanted[key].append(_scope_pattern(value) if key == "scope" and _PLAIN_NAME.fullmatch(value) else value)
    return wanted


def _scope_pattern(name: str) -> str:
    """A scope's name means that scope alone."""
    if name in (scopes := connect().get("/scopes")):
        return name.replace(".", "\\.") + "$"
    if not any(re.match(name, scope) for scope in scopes):
        raise ScopeNotFound(f"No scope matches {name!r}. For one that is yet to come, write 'scope={name}$'.")
    return name


def _unused(one: dict[str, Any]) -> str | None:
    return f"No data has the key {' or '.join(one['unused_keys'])} yet." if one["unused_keys"] else None


def _confirm(path: str, done: str) -> None:
    one = next(connect().stream("GET", path))
    output.show(one, done)
    if note := one["error"] or _unused(one):
        output.warn(note)


def _path(account: str | None, name: str) -> str:
    return route("subscriptions", account or connect().whoami(), name)


@cli.group()
def subscription() -> None:
    """Give a rule to every new dataset or container that matches a filter."""


@subscription.command()
@click.argument("name")
@click.argument("sentence")
@match_option(required=True)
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
    options = {"filter": _filter(matches), "replication_rules": [{"sentence": sentence}], "comments": comment}
    connect().post(path := _path(account, name), {"options": options | {"retroactive": existing}})
    _confirm(path, f"Added {name}. It applies to {'all' if existing else 'new'} data.")


@subscription.command()
@click.argument("name")
@click.argument("sentence", required=False)
@match_option()
@account_option
def update(name: str, sentence: str | None, matches: tuple[tuple[str, str], ...], account: str | None) -> None:
    """Give a subscription a new sentence, or a whole new filter. The rules that it made stay."""
    if not (sentence or matches):
        raise click.UsageError("Give a sentence, or --match.")
    options = {"filter": _filter(matches) or None, "replication_rules": [{"sentence": sentence}] if sentence else None}
    connect().put(path := _path(account, name), {"options": options})
    _confirm(path, f"Changed {name}.")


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
            *(one["waiting"], one["error"] or _unused(one)),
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
