"""`kestrel check`, with the comparison of the nodes, which only their machines can make."""

import asyncio

import click
from click.core import ParameterSource

from kestrel.cli import output
from kestrel.cli.commands.check import check as recount
from kestrel.cli.root import Command, Exit
from kestrel.launcher.commands import directory_option, in_catalogue, require_server
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError


@click.command(cls=Command, help=recount.help)
@directory_option
@click.option(
    "--nodes",
    is_flag=True,
    help="Instead, on a catalogue machine, compare every table on the three nodes of each of its cells.",
)
@click.pass_context
def check(ctx: click.Context, directory: Directory, nodes: bool) -> None:
    if not nodes:
        if ctx.get_parameter_source("directory") is ParameterSource.COMMANDLINE:
            raise click.UsageError("--dir goes with --nodes. The recount is made by the cluster of your profile.")
        ctx.invoke(recount)
        return
    require_server(ctx)
    found = in_catalogue(_differences(directory))
    summary = f"The nodes differ in {output.plural(len(found), 'table')}. See docs/failover.md."
    output.show({"differences": found}, "\n".join([*found, summary]) if found else "The nodes hold the same rows.")
    if found:
        ctx.exit(Exit.FAILED)


async def _differences(directory: Directory) -> list[str]:
    from kestrel.launcher.ha import digests, holes
    from kestrel.launcher.ha.health import wait_until_redundant
    from kestrel.launcher.ha.node import NODE_NAMES
    from kestrel.launcher.planning.plan import Plan
    from kestrel.model.errors import ServiceUnavailable

    if not (groups := [group for group in Plan.load(directory).groups(directory) if group.nodes]):
        raise LaunchError("This machine has no replicated catalogue node.")
    found = []
    for group in groups:
        node, *_ = group.nodes.values()
        try:
            view = await asyncio.wait_for(wait_until_redundant(node, NODE_NAMES), 30)
        except TimeoutError:
            names = ", ".join(map(group.directory.program, NODE_NAMES))
            raise ServiceUnavailable(f"{names} can be compared only while all are in step.") from None
        [primary] = [each for each in node.group if each.name == view.leader]
        if await holes.may_have_one(node.admin_url(primary)):
            raise LaunchError("The upgrade is comparing the nodes. What it finds is in the output of `kestrel up`.")
        found += await digests.differences(node, primary, read_primary=True)
    return found
