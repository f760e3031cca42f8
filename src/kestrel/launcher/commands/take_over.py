"""Going on after two of three catalogue nodes were lost."""

import asyncio
import signal
from contextlib import suppress
from functools import partial

import click

from kestrel.cli import output
from kestrel.launcher.commands import ServerCommand, directory_option, in_catalogue
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError

_RUNBOOK = "The page docs/lost-site.md has all the steps."
_WAITING = (
    "Took over. Now replace the lost machines: calls get 503 until the first has copied this one. "
    "To serve before that, and risk what is then written on this disk alone, run the command again with --one-disk."
)
_TO_FINISH = "Once a replacement has joined, run `kestrel recover` here. It also writes any new password for root."
_PRICE = (
    "So erasures will be called off, and if cell 0 may lack writes, only root can sign in. "
    "If you know better, see --stopped-first and --trust-survivor."
)


@click.command("take-over", cls=ServerCommand)
@directory_option
@click.option("--cell", type=click.IntRange(0), metavar="N", help="Default: each cell whose other nodes are silent.")
@click.option("--node", "name", metavar="NAME", help="The survivor, if this machine has all three nodes.")
@click.option(
    "--stopped-first",
    is_flag=True,
    help="You know that the other two stopped while this one was in touch with them, and have not run since. If it was "
    "the primary or the synchronous standby, it then lacks nothing.",
)
@click.option(
    "--trust-survivor",
    is_flag=True,
    help="Keep its erasures and accounts even if it may lack writes. Otherwise erasures are then called off, and only "
    "root can sign in.",
)
@click.option(
    "--one-disk",
    is_flag=True,
    help="Serve before a replacement has joined. What is acknowledged until then is lost if this disk is. You may "
    "repeat the command to add this.",
)
@click.option("--yes", is_flag=True, help="Confirm the action without prompting.")
def take_over(
    directory: Directory,
    cell: int | None,
    name: str | None,
    stopped_first: bool,
    trust_survivor: bool,
    one_disk: bool,
    yes: bool,
) -> None:
    """Go on from this machine's catalogue node, when the other two are lost for good.

    It serves once the first of their replacements has copied it, and all deletion is paused. They may have worked on
    without it, so it first says what may be missing, and protects the data as a restore does.
    """
    from kestrel.launcher.database import take_over as steps
    from kestrel.launcher.ha import eras, words
    from kestrel.launcher.planning.plan import Plan
    from kestrel.launcher.processes.roster import Roster

    plan = Plan.load(directory)
    groups = [group for group in plan.groups(directory) if group.nodes and cell in (None, group.cell)]
    if not groups:
        raise LaunchError(f"This machine has no replicated catalogue node{'' if cell is None else f' of cell {cell}'}.")
    if not Roster.load(directory).find_supervisor():
        raise LaunchError("Kestrel is not running on this machine. Start it, and take over while it waits.")

    objections: dict[int, str] = {}  # By cell.

    def look() -> list[steps.Survivor]:
        found = []
        for group in groups:
            if not (node := group.nodes.get(name or " ".join(group.nodes))):
                raise click.UsageError(f"Name the survivor with --node. This machine has {', '.join(group.nodes)}.")
            if why := steps.objection(node, heard := asyncio.run(words.of_all_that_are_up(node))):
                objections[group.cell] = why
            else:
                found.append(steps.examine(group, node, plan.options["backup.to"], heard, stopped_first=stopped_first))
        if not found:
            why = f", since {objections[groups[0].cell]}" if len(groups) == 1 else "\n".join([".", *left_out()])
            raise LaunchError(f"Nothing was changed{why}")
        return found

    def left_out() -> list[str]:
        return [f"Cell {number} is not taken over, since {why}" for number, why in objections.items()]

    survivors = look()
    for finding in [survivor.finding for survivor in survivors] + left_out():
        output.warn(finding)
    if not yes:
        if not (trust_survivor or all(survivor.complete for survivor in survivors)):
            output.warn(_PRICE)
        click.confirm("Whatever only the other two nodes hold will be given up. Go on?", abort=True, err=True)
        if [(one.node, one.complete, one.done) for one in look()] != [
            (one.node, one.complete, one.done) for one in survivors
        ]:
            raise LaunchError("Nothing was changed, since that no longer holds. Run the command again.")
    if why := asyncio.run(steps.last_objection(survivors)):
        raise LaunchError(f"Nothing was changed, since {why}")
    for survivor in survivors:
        steps.begin(survivor, trusted=trust_survivor, one_disk=one_disk)
    for survivor in survivors:
        in_catalogue(steps.wait_until_serving(survivor, output.warn))
    waiting = [one.group.cell for one in survivors if steps.awaits_replacement(one)]
    lines = [_WAITING if waiting else "Took over. Nothing can fail over until both lost machines are replaced."]
    notes, listed = [survivor.finding for survivor in survivors] + left_out(), None
    complete = all(eras.of(survivor.node).complete for survivor in survivors)
    if not complete and all(survivor.complete for survivor in survivors):
        lines.append("A change across cells was under way, and had to be given up. It had not been acknowledged.")
    outcome = in_catalogue(steps.finish(plan.groups(directory), [one.group.cell for one in survivors], waiting))
    if isinstance(outcome, list):
        if silent := ", ".join(str(number) for number in outcome if number not in waiting):
            lines.append(f"Cell {silent} does not answer. Take it over too, or run `kestrel recover` once it is back.")
        if not complete:
            lines += [_TO_FINISH] * bool(waiting)
            lines += ["A cell that may lack writes serves only then."] * (len(plan.groups(directory)) > 1)
    else:
        notes, listed = notes + outcome.notes, outcome.lost_list
        lines += outcome.notes + [f"They are listed in {listed}."] * bool(outcome.lost)
    if not all(one.complete or one.group.cell or eras.of(one.node).trusted for one in survivors):
        lines.append("Access may have been taken away in what is missing, so only root can sign in.")
        lines += ["It needs a new password, which the command that finishes gives it."] * isinstance(outcome, list)
        lines.append("Issuers, scratch marks and all other grants of trust are off. The event feed has what they were.")
    if not all(one.complete or one.group.cell for one in survivors):
        lines.append("Any drain with --dead goes on without that, since its store may have come back.")
    why = " until `kestrel deletion resume`" if complete else ", because the stores may be ahead of the catalogue"
    lines.append(f"Expiry, erasure and deletion are paused{why}.")
    output.show(
        {
            "cells": [one.group.cell for one in survivors],
            "awaiting_replacement": waiting,
            "complete": complete,
            "notes": notes,
            "lost_list": listed,
        },
        "\n".join([*lines, _RUNBOOK]),
    )


def run_interim(directory: Directory, name: str | None, hosts: str) -> None:
    from kestrel.launcher.database.take_over import protect
    from kestrel.launcher.ha import eras
    from kestrel.launcher.ha.interim import Interim
    from kestrel.launcher.planning.plan import Plan
    from kestrel.runner.logs import start_logging

    groups = [group for group in Plan.load(directory).groups(directory) if group.cell == directory.cell]
    if not groups or not (node := groups[0].nodes.get(name or "")) or eras.is_whole(node):
        raise click.UsageError("An interim needs --node NAME, naming a node here whose group has been taken over.")

    async def run() -> None:
        interim = Interim(node, hosts or node.hosts, groups[0].sizing, partial(protect, groups[0], node))
        running = asyncio.create_task(interim.run())
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, running.cancel)
        with suppress(asyncio.CancelledError):
            await running

    start_logging("interim")
    asyncio.run(run())
