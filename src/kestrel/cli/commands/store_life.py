import time
from datetime import UTC, datetime, timedelta
from typing import Any

import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DURATION, Parsed
from kestrel.cli.commands.store import store
from kestrel.client import route
from kestrel.model.errors import KestrelError, ServiceUnavailable, TooManyRequests, UnsupportedOperation
from kestrel.model.units import parse_moment

MOMENT = Parsed("TIME", parse_moment)
POLL = 1.0
PATIENCE = 10.0  # For how long everything that is left must be blocked before waiting is given up.


@store.command()
@click.argument("name", metavar="STORE")
@click.option("--from", "start", type=MOMENT, help="Such as 2027-03-01T08:00Z. The default is now.")
@click.option("--until", "end", type=MOMENT)
@click.option("--for", "length", type=DURATION)
@click.option("--cancel", is_flag=True, help="End the present or next one, or the one that starts at --from.")
def downtime(name: str, start: datetime | None, end: datetime | None, length: timedelta | None, cancel: bool) -> None:
    """Schedule a downtime or, with no options, show them all.

    Meanwhile readers are sent elsewhere, copies and deletions there wait, and no data moves.
    """
    if (end and length is not None) or (cancel and (end or length is not None)):
        raise click.UsageError("Give only one of --until, --for and --cancel.")
    path = route("v1", "stores", name, "downtime")
    if length is not None:
        end = (start or datetime.now(UTC)) + length
    if cancel and not start:
        now = _cancel_next(path)
    else:
        if start and cancel:
            connect().delete(path, start=start.isoformat())
        elif start or end:
            connect().put(path, {"start": start, "end": end})
        now = connect().get(path)
    span = ", and ".join(
        f"from {_utc(one['start'])} until {_utc(one['end']) or 'further notice'}" for one in (now, *now["later"])
    )
    output.show(now, f"{name} is down {span}." if now["start"] else f"{name} has no downtime scheduled.")


def _cancel_next(path: str) -> Any:
    """Returns the downtimes that are left. If there are any, the same command would cancel another."""
    planned = connect().get(path)
    try:
        if planned["start"]:
            connect().delete(path, start=planned["start"])
        return connect().get(path)
    except (ServiceUnavailable, TooManyRequests) as error:
        if not planned["later"]:
            raise
        advice = f"It may have been cancelled, so repeat with --from {planned['start']} to spare the next one."
        raise KestrelError(f"{error.message} {advice}") from error


def _utc(moment: str | None) -> str | None:
    return moment and f"{datetime.fromisoformat(moment).astimezone(UTC):%F %T} UTC"


@store.command()
@click.argument("name", metavar="STORE")
@click.option("--to", metavar="EXPRESSION", help="Where last copies go. The default is any store of the same type.")
@click.option("--move-rules", is_flag=True, help="Make those stores its heirs, for rules that allow too few others.")
@click.option("--dead", is_flag=True, help="It will never answer again: forget what was declared lost there.")
@click.option("--wait", is_flag=True, help="Wait until it is empty. Fail if all that is left is blocked.")
@click.option("--status", is_flag=True, help="Change nothing, and show what is left and why.")
@click.option("--cancel", is_flag=True, help="Open the store again. What has moved stays where it is.")
def drain(name: str, to: str | None, move_rules: bool, dead: bool, wait: bool, status: bool, cancel: bool) -> None:
    """Move everything off a store. Rules keep their ids, and nothing goes before it is safe elsewhere."""
    if (status or cancel) and (to or move_rules or dead or (cancel and (status or wait))):
        raise click.UsageError("--cancel takes no other option, and --status takes only --wait.")
    path = route("v1", "stores", name, "drain")
    if cancel:
        connect().delete(path)
        output.show({"store": name, "draining": False}, f"{name} is no longer being drained.")
        return
    if not status:
        connect().put(path, {"to": to, "move_rules": move_rules, "dead": dead})
    report = _settled(path) if wait else connect().get(path)
    if wait and not report["done"]:
        if not output.wants_json():
            _describe(report)
        raise UnsupportedOperation(f"What is left at {name} is blocked. The drain goes on once it can.", **report)
    output.show(report, _describe)


def _settled(path: str) -> dict[str, Any]:
    files, hopeful_at = None, time.monotonic()
    while not (report := dict(connect().get(path)))["done"]:
        if report["files"] != files:
            output.warn(f"{output.plural(report['files'], 'replica')} left ({output.size(report['bytes'])}).")
        if report["files"] != files or not report["groups"] or not all(one["blocked"] for one in report["groups"]):
            files, hopeful_at = report["files"], time.monotonic()
        elif time.monotonic() - hopeful_at > PATIENCE:
            break
        time.sleep(POLL)
    return report


def _describe(report: dict[str, Any]) -> None:
    name = report["store"]
    if report["done"]:
        output.say(f"{name} is empty. To remove it: kestrel store remove {name}")
        return
    left = f"{output.plural(report['files'], 'replica')} ({output.size(report['bytes'])})"
    output.say(f"{name} is being drained to {report['destination']}. Left: {left}.")
    output.table(
        ["cause", "files", "size", "such as", "rule", "account", "blocked", "why"],
        (
            [
                *(one["cause"], one["files"], output.size(one["bytes"]), one["example"]),
                *(one["rule"] and one["rule"][:8], one["account"], one["blocked"], one["why"]),
            ]
            for one in report["groups"]
        ),
        empty=f"They are being looked at. To follow it: kestrel store drain {name} --status",
    )
    if report["more_groups"]:
        output.say("... and more rules.")
    if any(one["blocked"] and one["rule"] for one in report["groups"]):
        output.say("To give a rule other stores: kestrel rule move, or for all that allow too few others: --move-rules")


@store.command()
@click.argument("name", metavar="STORE")
def remove(name: str) -> None:
    """Remove a store that has been drained."""
    connect().delete(route("rses", name))
    output.show({"store": name, "removed": True}, f"Removed {name}. Take it out of your grid file too.")
