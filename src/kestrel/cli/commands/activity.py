from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.model.activities import LEAST_WEIGHT, MOST_WEIGHT


@cli.group()
def activity() -> None:
    """Weigh or pause the activities that rules are labelled with, and see what share each gets."""


@activity.command("list")
@click.option("--to", default="*", metavar="EXPRESSION", help="Only copies to these stores.")
@click.option("--last", default="10min", metavar="DURATION", help="Up to 1h. The default is 10min.")
def list_activities(to: str, last: str) -> None:
    """List the weights, and each activity's share of the bytes that were copied lately."""
    output.show(connect().get("/v1/activities", to=to, last=last), _print)


def _print(found: list[dict[str, Any]]) -> None:
    rows = (
        [
            *(one["name"], f"{one['weight']:g}", f"{one['share']:.0%}"),
            *(one["files"], output.size(one["bytes"]), "paused" if one["paused"] else None),
            ", ".join(one["accounts"]) or None,
        ]
        for one in found
    )
    columns = ["activity", "weight", "share", "files", "size", "state", "accounts"]
    output.table(columns, rows, empty="No weights, and no copies.")


@activity.command("set")
@click.argument("name", metavar="ACTIVITY")
@click.option("--weight", required=True, type=click.FloatRange(LEAST_WEIGHT, MOST_WEIGHT), help="Usually 1.")
@click.option(
    "--account", "accounts", multiple=True, help="One that gets a weight above 1. Give all of them each time."
)
def set_activity(name: str, weight: float, accounts: tuple[str, ...]) -> None:
    """Give an activity so many times the usual share of the stores.

    A weight above 1 counts only for administrators and the accounts that are given.
    """
    whom = f" for {', '.join(('administrators', *accounts))}" if weight > 1 else ""
    _change({"name": name, "weight": weight, "accounts": accounts}, f"{name} has the weight {weight:g}{whom}.")


@activity.command()
@click.argument("name", metavar="ACTIVITY")
def pause(name: str) -> None:
    """Begin no more copies for an activity's rules, but for repairs."""
    _change({"name": name, "paused": True}, f"{name} is paused.")


@activity.command()
@click.argument("name", metavar="ACTIVITY")
def resume(name: str) -> None:
    """Let a paused activity go on."""
    _change({"name": name, "paused": False}, f"{name} goes on.")


def _change(body: dict[str, object], text: str) -> None:
    answer = connect().put("/v1/activities", body)
    output.show(body, text)
    if answer["unused"]:
        output.warn(f"No rule has the activity {body['name']!r} yet.")
