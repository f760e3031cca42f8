"""Listing, adding, opening and closing the catalogue's cells."""

from typing import Any

import click

from kestrel.cli import connect, output
from kestrel.cli.root import Group
from kestrel.launcher.commands import ServerCommand, directory_option, in_catalogue
from kestrel.launcher.directory import Directory

_NAME = click.argument("name", type=click.IntRange(0))


@click.group(cls=Group)
def cell() -> None:
    """List and add the databases that the catalogue is spread over."""


@cell.command("list")
def list_() -> None:
    """Show each cell's files and size, and whether new files are born there."""
    output.show(connect().get("/v1/cells"), _tabulate)


def _tabulate(cells: list[dict[str, Any]]) -> None:
    rows = (
        [
            one["name"],
            f"{'about ' * one['estimated']}{one['files']:,}" if one["answering"] else "no answer",
            output.size(one["database_bytes"]) if one["answering"] else "",
            one["births"],
            "yes" * one["directory"],
            " ".join(one["servers"]),
        ]
        for one in cells
    )
    output.table(["name", "files", "database", "births", "directory", "servers"], rows)


@cell.command(cls=ServerCommand)
@directory_option
@click.option("--wait", is_flag=True, help="Return when it can take new files.")
def add(directory: Directory, wait: bool) -> None:
    """Add a cell to the running cluster, for good.

    The other cells' PostgreSQL may be restarted, one node at a time. If the command is cut short, a repeat goes on with
    the same cell. On several machines, deploy the cell and start its machines first.
    """
    from kestrel.launcher.across_cells import adding
    from kestrel.launcher.planning.plan import Plan

    def announce(number: int, ready: bool) -> None:
        state = "takes new files." if ready else "is being added. To see when it is open: kestrel cell list"
        output.show({"name": str(number), "ready": ready}, f"Cell {number} {state}")

    plan = max(map(Plan.load, directory.machines() or [directory]), key=lambda each: len(each.cells))
    if plan.deployed:
        announce(adding.open_deployed(directory, plan, output.warn, wait=wait), True)
    else:
        announce(in_catalogue(adding.add(directory, output.warn, wait=wait)), wait)


@cell.command("open")
@_NAME
def open_(name: int) -> None:
    """Let new files and collections be born in a cell."""
    connect().put(f"/v1/cells/{name}", {"births": True})
    output.show({"name": str(name), "births": "open"}, f"Cell {name} is open for births.")


@cell.command()
@_NAME
def close(name: int) -> None:
    """Have new files and collections born elsewhere, as when a cell's disk fills. What it has stays there."""
    connect().put(f"/v1/cells/{name}", {"births": False})
    output.show({"name": str(name), "births": "closed"}, f"Cell {name} is closed for births.")
