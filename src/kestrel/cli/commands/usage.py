from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.model.accounting import MOST_FIGURES

USUAL_LIMIT = 50

days_option = click.option(
    "--days", type=click.IntRange(1, 3660), default=30, show_default=True, help="How many, up to today, in UTC."
)
daily_option = click.option("--daily", is_flag=True, help="A line for each day, with the sum of all.")
limit_option = click.option("--limit", type=click.IntRange(1, 10_000), help=f"List so many. Usually {USUAL_LIMIT}.")
at_option = click.option("--at", "store", metavar="STORE", help="Only what is at this store.")
from_option = click.option("--from", "source", metavar="STORE", help="Only copies from this store.")
to_option = click.option("--to", "destination", metavar="STORE", help="Only copies to this store.")
failing_option = click.option("--failing", is_flag=True, help="Those with most failures first, and not most bytes.")


@cli.group()
def usage() -> None:
    """See what was stored, copied and read, day by day."""


@usage.command()
@click.argument("name", metavar="[STORE]", required=False)
@days_option
@daily_option
@limit_option
def stores(**options: Any) -> None:
    """List the stores that hold most, or one store's days."""
    _held("store", **options)


@usage.command()
@click.argument("name", metavar="[ACCOUNT]", required=False)
@at_option
@days_option
@daily_option
@limit_option
def accounts(**options: Any) -> None:
    """List the accounts that pay for most, or one account's days.

    As in a quota, a replica counts once for each rule that locks it.
    """
    _held("account", **options)


@usage.command()
@click.argument("name", metavar="[SCOPE]", required=False)
@at_option
@days_option
@daily_option
@limit_option
def scopes(**options: Any) -> None:
    """List the scopes whose datasets hold most, or one scope's days.

    A replica counts once for each dataset that has its file. A file in no dataset counts if it has a rule.
    """
    _held("scope", **options)


@usage.command()
@from_option
@to_option
@click.option("--activity", help="Only copies for this activity.")
@failing_option
@days_option
@daily_option
@limit_option
def links(**options: Any) -> None:
    """List the copies and failed attempts of each link."""
    _carried("link", **options)


@usage.command()
@click.argument("activity", required=False)
@from_option
@to_option
@failing_option
@days_option
@daily_option
@limit_option
def activities(daily: bool, **options: Any) -> None:
    """List the copies and failed attempts of each activity, or one activity's days."""
    _carried("activity", daily=daily or bool(options["activity"]), **options)


@usage.command()
@click.argument("scope", required=False)
@click.option("--limit", type=click.IntRange(1, 1000), default=USUAL_LIMIT, show_default=True, help="List so many.")
def reads(scope: str | None, limit: int) -> None:
    """List the most read datasets. Each look-up or download of one of its files is a read."""
    output.listing(
        connect().get("/v1/usage/reads", scope=scope, limit=limit),
        ["dataset", "reads", "last read"],
        lambda one: [one["did"], one["reads"], output.when(one["read_at"])],
        empty="Nothing has been read.",
    )


def _report(path: str, days: int, limit: int | None, **query: Any) -> dict[str, Any]:
    report: dict[str, Any] = connect().get(
        path, days=days, limit=limit or min(USUAL_LIMIT, MOST_FIGURES // days), **query
    )
    return report


def _change(now: int, before: int) -> str | None:
    return None if now == before else f"{'+' if now > before else '-'}{output.size(abs(now - before))}"


def _rows(report: dict[str, Any]) -> list[dict[str, Any]]:
    total = report["total"] | {"name": "(all, with those beyond --limit)" if report["more"] else "(all)"}
    return [*report["series"], total] if len(report["series"]) > 1 or report["more"] else list(report["series"])


def _held(by: str, daily: bool, **query: Any) -> None:
    def describe(report: dict[str, Any]) -> None:
        days, files, sizes = report["days"], report["total"]["files"], report["total"]["bytes"]
        if daily or query["name"]:
            changes = map(_change, sizes, [sizes[0], *sizes])
            output.table(
                ["day", "files", "size", "change"], zip(days, files, map(output.size, sizes), changes, strict=True)
            )
        else:
            rows = (
                [
                    one["name"],
                    one["files"][-1],
                    output.size(one["bytes"][-1]),
                    _change(one["bytes"][-1], one["bytes"][0]),
                ]
                for one in _rows(report)
            )
            output.table([by, "files", "size", f"since {days[0]}"], rows, empty="Nothing is stored.")
        output.say(f"\nCounted {output.when(report['counted_at'])}.")

    output.show(_report("/v1/usage", by=by, **query), describe)


def _carried(by: str, daily: bool, failing: bool, **query: Any) -> None:
    def describe(report: dict[str, Any]) -> None:
        days, total, headings = report["days"], report["total"], ["copies", "size", "failed"]
        if daily:
            columns = days, total["files"], map(output.size, total["bytes"]), total["failed"]
            output.table(["day", *headings], zip(*columns, strict=True))
            return
        rows = (
            [one["name"], sum(one["files"]), output.size(sum(one["bytes"])), sum(one["failed"])]
            for one in _rows(report)
        )
        output.table([by, *headings], rows, empty="Nothing was copied.")
        output.say(f"\nFrom {days[0]} until now.")

    output.show(_report("/v1/usage/traffic", by=by, order="failed" if failing else "bytes", **query), describe)
