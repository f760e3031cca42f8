from collections import Counter
from datetime import timedelta
from typing import Any

from kestrel.cli import cli, connect, output
from kestrel.cli.commands.store import STORE_HEADINGS, store_row
from kestrel.model.units import format_duration

STORES_SHOWN = 30
CASES_SHOWN = 3


@cli.command()
def status() -> None:
    """Show problems, stores, queues and processes."""
    output.show(connect().get("/v1/status"), _describe)


def _describe(now: dict[str, Any]) -> None:
    running = Counter(worker["role"] for worker in now["workers"])
    output.say(f"Kestrel {now['version']} at {connect().url}")
    for problem in now["problems"]:
        _describe_problem(problem)
    if not now["problems"]:
        output.say("All is well.")
    if now.get("backed_up") is False:
        output.say("Kestrel makes no backup of the catalogue. To begin one: kestrel up --set backup.to=FOLDER")
    _describe_fills(now.get("filling", []))
    stores = sorted(now["stores"], key=lambda store: (store["state"] == "ok", store["name"]))
    output.say()
    output.table(STORE_HEADINGS, map(store_row, stores[:STORES_SHOWN]), empty="No stores.")
    if len(stores) > STORES_SHOWN:
        output.say(f"... and {len(stores) - STORES_SHOWN:,} more: kestrel store list")
    output.say()
    output.table(
        ["queue", "files", "size", "oldest"],
        [
            [
                one["job"],
                one["files"],
                output.size(one["bytes"]),
                format_duration(timedelta(seconds=one["oldest_seconds"])),
            ]
            for one in now["queues"] or ()
            if one["files"]
        ],
        empty="The queues' totals are unknown." if now["queues"] is None else "No work is waiting.",
    )
    if now.get("cells"):
        _describe_cells(now["cells"], now["workers"])
    output.say(f"\nRunning: {', '.join(f'{count} {role}' for role, count in sorted(running.items())) or 'nothing'}")


def _describe_fills(fills: list[dict[str, Any]]) -> None:
    for name in dict.fromkeys(one["name"] for one in fills):
        slowest = min((one for one in fills if one["name"] == name), key=lambda one: one["done"])
        what, where = "the index " * slowest["index"] + name, f" in cell {slowest['cell']}" * bool(slowest["cell"])
        waits = " Deletion waits for it." * slowest["protects"]
        output.say(f"Filling in after an upgrade: {what}, {slowest['done']:.0%}{where}.{waits}")


def _describe_cells(cells: list[dict[str, Any]], workers: list[dict[str, Any]]) -> None:
    daemons = Counter(worker["cell"] for worker in workers if worker["role"] != "api")

    def row(one: dict[str, Any]) -> list[object]:
        if not one["answers"]:
            return [one["cell"], "silent", *[None] * 5]
        waiting = [queue for queue in one["queues"] if queue["files"]]
        oldest = max((timedelta(seconds=queue["oldest_seconds"]) for queue in waiting), default=None)
        led = one["transactions_per_second"]
        return [
            *(one["cell"], "ok", daemons[one["cell"]], sum(queue["files"] for queue in waiting)),
            None if oldest is None else format_duration(oldest),
            f"{one['crossings_per_second'] / led:.0%}" if led else None,
            one["prepared"],
        ]

    output.say()
    headings = ["cell", "state", "daemons", "files waiting", "oldest", "crossing", "prepared"]
    output.table(headings, map(row, cells), empty="")


def _describe_problem(problem: dict[str, Any]) -> None:
    see = "" if problem["command"] == "kestrel status" else f" See: {problem['command']}"
    output.heading(f"{problem['severity'].capitalize()}: {problem['summary']}.{see}")
    for case in problem["cases"][:CASES_SHOWN]:
        output.say(output.inline(f"  {case['subject']}: {case['detail']}".removesuffix(": ")))
    if len(problem["cases"]) > CASES_SHOWN:
        output.say("  ... and more.")
