"""A primary hands its role to its synchronous standby on purpose.

It stops its server and ends its own lease at once. To the others that is a failure with no wait for its discovery, so
it is as safe as one. Patroni's own way waits for a checkpoint, and for several of its rounds.
"""

import asyncio
import logging
import signal
import time
from collections.abc import Callable
from contextlib import suppress

import asyncpg
import psutil

from kestrel.catalogue.db.fences import FENCE
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import NODE_NAMES, Address, Node
from kestrel.launcher.ha.words import SERVER_ERRORS
from kestrel.launcher.processes import roster

log = logging.getLogger(__name__)

_REQUEST = "switch-over"  # It holds the revision of the lease that is to end.
_TO_SETTLE = 30.0  # These are all in seconds.
_TO_CHECKPOINT, _QUICK_CHECKPOINT = 60.0, 0.15
_TO_SHUT_DOWN = 0.2
_TO_TAKE_OVER, _TO_COMMIT = 30.0, 5.0


class Paused(LaunchError):
    def __init__(self) -> None:
        super().__init__(
            "Patroni is paused, so no node could take the primary's role, which stays where it is. "
            "First run: patronictl resume"
        )


async def ask(node: Node) -> tuple[str, str]:
    """From any of the three machines. Returns the old primary and the new one, once that commits."""
    try:
        before = await asyncio.wait_for(wait_until_redundant(node, NODE_NAMES), _TO_SETTLE)
    except TimeoutError:
        raise LaunchError(
            "The three nodes are not all in step, so the new primary would have no standby to confirm its commits. "
            "Nothing was changed. See: kestrel status"
        ) from None
    if before.paused:
        raise Paused
    async with node.session() as session:
        consensus = Consensus(session, node.group)
        try:
            async with asyncio.timeout(_TO_CHECKPOINT + _TO_TAKE_OVER):
                while not await _note(consensus, b"%d" % before.revisions["leader"]):
                    await asyncio.sleep(0.1)
                after = await _succeeded(node, consensus, before)
        except TimeoutError:
            raise LaunchError(
                f"No successor of {before.leader} has committed. See `kestrel status`, and its watchdog's log."
            ) from None
        finally:
            await _note(consensus, b"")
    if after.leader == before.leader:
        raise LaunchError(f"{before.synchronous} did not take over, so {before.leader} leads again.")
    return str(before.leader), str(after.leader)


async def when_asked(node: Node, consensus: Consensus, view: Callable[[], View]) -> None:
    """For the watchdog."""
    done = 0
    while True:
        await asyncio.sleep(0.1)
        seen = view()
        asked = seen.leader == node.name and seen.values.get(_REQUEST) == b"%d" % seen.revisions["leader"]
        if asked and seen.revisions[_REQUEST] != done:
            done = seen.revisions[_REQUEST]
            await hand_over(node, consensus)


async def hand_over(node: Node, consensus: Consensus) -> bool:
    """On the primary's machine. Returns whether another node then leads."""
    with suppress(Unanswered, TimeoutError, *SERVER_ERRORS):
        await _checkpoint(node)
        view = await consensus.view()
        server = await asyncio.to_thread(roster.find_postmaster, node.data)
        if server and view.leader == view.last_primary == node.name and view.synchronous and not view.paused:
            log.warning("%s hands over to %s.", node.name, view.synchronous)
            await asyncio.to_thread(_stop, server)
            await consensus.end_lease(view, futile=True)
            return (await asyncio.wait_for(_succeeded(node, consensus, view), _TO_TAKE_OVER)).leader != node.name
    return False


async def _checkpoint(node: Node) -> None:
    """So that the shutdown has little to write, and a rewind little to read. Calls go on meanwhile."""
    with suppress(TimeoutError):
        async with asyncio.timeout(_TO_CHECKPOINT):
            for _ in range(3):
                began = time.monotonic()
                await _execute(node, node.address, "CHECKPOINT")
                if time.monotonic() - began < _QUICK_CHECKPOINT:
                    return


async def _execute(node: Node, at: Address, statement: str) -> None:
    connection = await asyncpg.connect(node.admin_url(at), timeout=5)
    try:
        await connection.execute(statement)
    finally:
        connection.terminate()


def _stop(server: psutil.Process) -> None:
    """In good order if that is quick, since it then needs no rewind.

    No WAL may leave it after its successor's promotion, or the third node would be past the fork.
    """
    with suppress(psutil.Error):
        server.send_signal(signal.SIGINT)
        if not roster.wait_until_gone([server], _TO_SHUT_DOWN):
            server.send_signal(signal.SIGQUIT)


async def _succeeded(node: Node, consensus: Consensus, before: View) -> View:
    """Waits until a later lease's holder has named a standby, and has committed."""
    while True:
        with suppress(Unanswered, TimeoutError, *SERVER_ERRORS):
            view = await consensus.view()
            is_new = view.revisions.get("leader", 0) > before.revisions["leader"]
            if is_new and view.leader == view.last_primary and view.synchronous:
                [leader] = [one for one in node.group if one.name == view.leader]
                async with asyncio.timeout(_TO_COMMIT):
                    await _execute(node, leader, FENCE)
                return view
        await asyncio.sleep(0.05)


async def _note(consensus: Consensus, request: bytes) -> bool:
    with suppress(Unanswered):
        return bool(await consensus.note(_REQUEST, request))
    return False
