import time
from collections.abc import Mapping
from datetime import timedelta
from typing import Any

import click

from kestrel.cli import connect, output
from kestrel.cli.arguments import DURATION, Parsed
from kestrel.cli.commands.store import store
from kestrel.cli.progress import Progress
from kestrel.cli.root import Exit
from kestrel.client import route
from kestrel.model.errors import KestrelError, ServiceUnavailable, TooManyRequests
from kestrel.model.units import parse_share, parse_size

POLL = 0.5
MOST_SHOWN = 50


@store.command()
@click.argument("name", metavar="STORE")
@click.option("--bytes", "size", type=Parsed("SIZE", parse_size), help="Move at least so much, such as 50TB.")
@click.option(
    "--to-fill", "fill", type=Parsed("PERCENT", parse_share), help="Or leave it at most so full, such as 80%."
)
@click.option("--to", metavar="EXPRESSION", help="Only to these stores.")
@click.option("--again", is_flag=True, help="Move as many --bytes as last time once more. Otherwise it is a repeat.")
@click.option("--dry-run", is_flag=True, help="Show what would go where, and change nothing.")
@click.option("--wait", is_flag=True, help="Wait until the old copies have gone.")
@click.option(
    "--timeout", type=DURATION, help="Give up waiting after this long. With --again the exit code is 1, else 75."
)
@click.option("--status", is_flag=True, help="Change nothing, and show how far the last one has got.")
def rebalance(
    name: str,
    size: int | None,
    fill: float | None,
    to: str | None,
    again: bool,
    dry_run: bool,
    wait: bool,
    timeout: timedelta | None,
    status: bool,
) -> None:
    """Move whole datasets to other stores that their rules allow. Nothing goes before it is safe there."""
    if (size is not None) + (fill is not None) + status != 1:
        raise click.UsageError("Give one of --bytes, --to-fill and --status.")
    if again and size is None:
        raise click.UsageError("--again goes with --bytes.")
    if (status and (to is not None or dry_run)) or (dry_run and wait) or (timeout is not None and not wait):
        raise click.UsageError(
            "--status takes only --wait, a dry run cannot be waited for, and --timeout needs --wait."
        )
    request = {"bytes": size, "to_fill": fill, "to": "*" if to is None else to, "dry_run": dry_run, "again": again}
    if not again or dry_run:
        if not _finishes(name, None if status else request, wait, timeout):
            click.get_current_context().exit(Exit.TRY_AGAIN)
        return
    advice = (
        "Once it has ended, the same command would move as much again. "
        f"To follow it: kestrel store rebalance {name} --status --wait"
    )
    try:
        if not _finishes(name, request, wait, timeout):
            raise KestrelError(f"The amount has not left yet. {advice}")
    except (ServiceUnavailable, TooManyRequests) as error:
        raise KestrelError(f"{error.message} But a rebalance may have begun. {advice}") from None


def _finishes(name: str, request: Mapping[str, object] | None, wait: bool, timeout: timedelta | None) -> bool:
    """Whether all has begun, and with `wait` whether it has ended. Without a request it only shows the status."""
    path, plan = route("v1", "stores", name, "rebalance"), {}
    if request:
        plan = connect().put(path, request)
        if not (wait and output.wants_json()):
            output.show(plan, _describe_plan)
        if plan["moves"] and not (wait or request["dry_run"] or output.wants_json()):
            output.say(f"To follow it: kestrel store rebalance {name} --status --wait")
    unfinished = bool(plan.get("bytes_short"))
    if wait or not request:
        report = _awaited(path, timeout) if wait else connect().get(path)
        output.show(plan | report, _describe_report)
        unfinished |= wait and not report["done"]
    return not unfinished


def _awaited(path: str, timeout: timedelta | None) -> Any:
    end = time.monotonic() + (float("inf") if timeout is None else timeout.total_seconds())
    with Progress("Moved") as line:
        while True:
            asked_at, report = time.monotonic(), connect().get(path)
            line.note = report["why"] or ""
            line.expect(report["files"], report["bytes"])
            line.reach(report["files"] - report["files_left"], report["bytes"] - report["bytes_left"])
            if report["done"] or (now := time.monotonic()) >= end:
                return report
            time.sleep(min(end - now, max(POLL, 5 * (now - asked_at))))  # Each answer counts the files.


def _describe_plan(plan: dict[str, Any]) -> None:
    name, moves = plan["store"], plan["moves"]
    rows = (
        [" ".join(one["dids"]), one["destination"], one["files"], output.size(one["bytes"])]
        for one in moves[:MOST_SHOWN]
    )
    output.table(["did", "to", "files", "size"], rows, empty=f"Nothing more has to leave {name}.")
    if len(moves) > MOST_SHOWN:
        output.say(f"... and {len(moves) - MOST_SHOWN:,} more. --json lists them all.")
    if moves:
        amount = f"{output.size(plan['bytes'])} in {output.plural(plan['files'], 'file')}"
        output.say(f"{'Would move' if plan['dry_run'] else 'Moving'} {amount} off {name}.")
    if plan["bytes_under_way"]:
        output.say(f"{output.size(plan['bytes_under_way'])} of the last rebalance were counted towards it.")
        if not moves:
            output.say("Once that has ended, --again moves as much once more.")
    if plan["bytes_short"]:
        output.warn(f"That is {output.size(plan['bytes_short'])} too little, since rules changed meanwhile.")


def _describe_report(report: dict[str, Any]) -> None:
    name, gone = report["store"], report["bytes"] - report["bytes_left"] - report["bytes_kept"]
    if not report["started_at"]:
        output.say(f"{name} has not been rebalanced.")
        return
    output.say(
        f"{output.size(gone)} of {output.size(report['bytes'])} have left {name}.{' It is done.' * report['done']}"
    )
    waiting = {
        "To be copied": report["bytes_to_copy"],
        "To be deleted": report["bytes_left"] - report["bytes_to_copy"],
        "Staying, since rules changed": report["bytes_kept"],
    }
    if shown := {label: output.size(size) for label, size in waiting.items() if size}:
        output.fields(shown | {"Held up by": report["why"]})
