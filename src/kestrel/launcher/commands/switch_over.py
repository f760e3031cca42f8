"""Moving a primary's role on purpose."""

import asyncio

import click

from kestrel.cli import output
from kestrel.launcher.commands import ServerCommand, directory_option
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError


@click.command("switch-over", cls=ServerCommand)
@directory_option
@click.option("--cell", type=click.IntRange(0), metavar="N", help="Default: this machine's only cell, or else cell 0.")
def switch_over(directory: Directory, cell: int | None) -> None:
    """Hand a primary's role to its synchronous standby. Run it on any of the cell's three machines.

    Writes pause for about a second, and no call fails.
    """
    from kestrel.launcher.ha import eras, switch_over
    from kestrel.launcher.planning.plan import Plan
    from kestrel.launcher.processes.roster import Roster

    groups = {group.cell: group for group in Plan.load(directory).groups(directory) if group.nodes}
    if cell is None:
        cell = min(groups) if len(groups) == 1 else 0
    if cell not in groups:
        raise LaunchError(f"This machine has no replicated catalogue node of cell {cell}.")
    if not Roster.load(directory).find_supervisor():
        raise LaunchError(f"The cluster in {directory.root} is not running. Start it with: kestrel up")
    if not eras.is_whole(node := next(iter(groups[cell].nodes.values()))):
        raise LaunchError("After a take-over, the role can move only once both lost machines have been replaced.")
    old, new = map(groups[cell].directory.program, asyncio.run(switch_over.ask(node)))
    output.show({"cell": cell, "from": old, "primary": new}, f"{new} is now the primary, in place of {old}.")
