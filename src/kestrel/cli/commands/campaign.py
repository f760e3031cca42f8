from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from itertools import groupby
from operator import itemgetter
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID, DURATION, DURATION_TEXT, confirm, yes_option
from kestrel.cli.commands.search import matches, read_query
from kestrel.cli.root import Exit
from kestrel.client import route
from kestrel.model.names import Did

A_CALL = 1000


@cli.group()
def campaign() -> None:
    """Erase old datasets in bulk, with notice, exceptions and one undo."""


@campaign.command()
@click.argument("name")
@click.argument("pattern", metavar="SCOPE[:PATTERN]")
@click.argument("conditions", metavar="[CONDITION...]", nargs=-1)
@click.option("--notice", type=DURATION_TEXT, required=True, help="How long from now their erasure begins.")
@click.option("--reason", required=True, help="For their owners and readers.")
@click.option("--dry-run", is_flag=True, help="Only list the datasets.")
@yes_option
def add(
    name: str, pattern: str, conditions: tuple[str, ...], notice: str, reason: str, dry_run: bool, yes: bool
) -> None:
    """Put the datasets that a search finds into a campaign, which may be new.

    The search is as in `kestrel search`. For example: kestrel campaign add cold-2027 demo 'accessed_at<2025-01-01'
    --notice 60d --reason "unread for two years"
    """
    scope, wanted = read_query(pattern, conditions)
    found = [{"did": f"{scope}:{one['name']}", "bytes": one["bytes"]} for one in matches(scope, "dataset", wanted)]
    what = f"{output.plural(len(found), 'dataset')} ({output.size(sum(one['bytes'] for one in found))})"
    if dry_run or not found:
        output.listing(found, ["did", "size"], lambda one: [one["did"], output.size(one["bytes"])], empty="None.")
        output.warn(f"The search finds {what}. Nothing was changed.")
        return
    confirm(f"Erase {what}, beginning in {notice}?", yes, final=True)
    outcomes: dict[str, str] = {}
    for start in range(0, len(found), A_CALL):
        body = {"dids": [one["did"] for one in found[start : start + A_CALL]], "notice": notice, "reason": reason}
        outcomes |= connect().put(route("v1", "campaigns", name), body)
    counts = "".join(f"\n  {outcome}: {count:,}" for outcome, count in Counter(outcomes.values()).items())
    output.show(outcomes, f"Of {what}:{counts}\nTo follow it: kestrel campaign show {name}")


@campaign.command("list")
def list_campaigns() -> None:
    """List the campaigns."""

    def state(one: dict[str, Any]) -> str:
        return ("undo unfinished" if one["to_be_erased"] else "undone") if one["undone"] else ""

    output.listing(
        connect().get("/v1/campaigns"),
        ["name", "account", "started", "datasets", "to be erased", "state", "reason"],
        lambda one: [
            *(one["name"], one["account"], output.when(one["started_at"]), one["datasets"], one["to_be_erased"]),
            *(state(one), one["reason"]),
        ],
        empty="No campaigns.",
    )


def _members(name: str, account: str | None) -> Iterator[dict[str, Any]]:
    found = connect().stream("GET", route("v1", "campaigns", name), query={"account": account})
    return ({"campaign": name} | one for one in found)


def _list_members(found: Iterator[dict[str, Any]], empty: str) -> None:
    output.listing(
        found,
        ["campaign", "did", "owner", "read by", "stage", "due", "waits for"],
        lambda one: [
            *(one["campaign"], one["did"], one["owner"], ", ".join(one["readers"]), one["stage"]),
            *(output.when(one["due"]), "; ".join(one["waits_for"])),
        ],
        empty=empty,
    )


@campaign.command()
@click.argument("name")
@click.option("--account", help="Only the datasets that it owns or has read.")
def show(name: str, account: str | None) -> None:
    """List a campaign's datasets, each with how far it has got."""
    _list_members(_members(name, account), "No datasets.")


@campaign.command()
def mine() -> None:
    """List the datasets that you own or have read, and that a campaign is to erase."""
    account, names = connect().whoami(), [one["name"] for one in connect().get("/v1/campaigns") if one["to_be_erased"]]
    found = (one for name in names for one in _members(name, account) if one["stage"] not in ("spared", "erased"))
    _list_members(found, "No campaign is to erase anything that you own or have read.")


@campaign.command()
@click.argument("name")
def undo(name: str) -> None:
    """Spare all of a campaign's datasets that are not erased yet, and bring their rules back."""
    spared = sum(1 for _ in connect().stream("DELETE", route("v1", "campaigns", name)))
    gone = sum(one["stage"] == "erased" for one in _members(name, None))
    late = f" It is too late for {gone:,}: kestrel campaign show {name}" * bool(gone)
    output.show({"spared": spared, "erased": gone}, f"Spared {output.plural(spared, 'dataset')}.{late}")
    if gone:
        click.get_current_context().exit(Exit.FAILED)


@campaign.command()
@click.argument("dids", type=DID, metavar="DID...", nargs=-1, required=True)
@click.option("--for", "span", type=DURATION, required=True, help="How long from now to keep them.")
@click.option("--reason", required=True)
def keep(dids: tuple[Did, ...], span: timedelta, reason: str) -> None:
    """Ask for an exception, which an administrator must approve."""
    body = {"dids": [did._asdict() for did in dids], "expires_at": (datetime.now(UTC) + span).isoformat()}
    filed = connect().post("/lifetime_exceptions", body | {"comments": reason})
    lines = [
        f"Exception {id_} asks to keep {output.plural(len(some), 'dataset')}. It counts once it is approved."
        for id_, some in filed["exceptions"].items()
    ]
    lines += [f"No campaign is to erase {one['scope']}:{one['name']}." for one in filed["not_affected"]]
    lines += [f"There is no {one['scope']}:{one['name']}." for one in filed["unknown"]]
    output.show(filed, "\n".join(lines))
    if filed["unknown"]:
        click.get_current_context().exit(Exit.FAILED)


@campaign.command()
@click.option("--waiting", is_flag=True, help="Only those that are yet to be decided.")
def exceptions(waiting: bool) -> None:
    """List the exceptions."""
    lines = connect().stream("GET", "/lifetime_exceptions", query={"states": "W" if waiting else None})
    groups = (list(some) for _, some in groupby(lines, itemgetter("id", "state")))
    same = "id", "account", "state", "expires_at", "comments"
    output.listing(
        (
            {key: some[0][key] for key in same} | {"dids": [f"{o['scope']}:{o['name']}" for o in some]}
            for some in groups
        ),
        ["id", "account", "state", "until", "reason", "datasets"],
        lambda one: [
            *map(one.get, same),
            ", ".join(one["dids"][:3]) + f", of {len(one['dids']):,}" * (len(one["dids"]) > 3),
        ],
        empty="No exceptions.",
    )


def _decide(id_: str, state: str) -> None:
    connect().put(route("lifetime_exceptions", id_), {"state": state})
    output.show({"id": id_, "state": state}, f"The exception is {state.lower()}.")


@campaign.command()
@click.argument("id_", metavar="EXCEPTION")
def approve(id_: str) -> None:
    """Move the erasure of an exception's datasets to its end."""
    _decide(id_, "APPROVED")


@campaign.command()
@click.argument("id_", metavar="EXCEPTION")
def reject(id_: str) -> None:
    """Turn an exception down."""
    _decide(id_, "REJECTED")
