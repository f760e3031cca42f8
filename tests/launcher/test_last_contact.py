"""A survivor must not pass for the synchronous standby if it was replaced just before the others were lost."""

import asyncio
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher.ha import last_contact
from kestrel.launcher.ha.consensus import View
from tests.support.nodes import Nodes
from tests.support.rig import eventually


def naming(standby, revision):
    return View("a", "a", standby, revisions={"sync": revision}, values={"initialize": b"1"})


@pytest.mark.parametrize(("heard", "own"), [(naming("c", 2), naming("b", 1)), (naming("b", 1), naming("c", 2))])
async def test_the_later_word_counts_of_its_watchdog_and_its_own_etcd_member(tmp_path, heard, own):
    node = SimpleNamespace(name="b", others=[SimpleNamespace(name="a")], file=tmp_path.joinpath)
    recorder = last_contact.Recorder(node, SimpleNamespace(view=AsyncMock(return_value=own)))
    recorder.note(heard)
    recorder.note(None)
    running = asyncio.create_task(recorder.run(["a"], last_contact.Patience(primary=3, standby=0.3)))
    contact = await eventually(lambda: asyncio.to_thread(last_contact.recorded, node))
    running.cancel()
    with suppress(asyncio.CancelledError):
        await running
    assert contact.role is None


@pytest.mark.slow
def test_a_standby_that_stood_still_while_it_was_replaced_is_not_called_complete(start_cluster):
    cluster = start_cluster(grid="[stores.ONE]", ha=True)
    primary, standby, spare = (nodes := Nodes(cluster)).settle()
    nodes.forget(f"disks/{standby}")
    nodes.note("disks/question", b"?")
    cluster.wait_until(lambda: f"disks/{standby}" in nodes.view().values, what="its watchdog has seen the roles")
    with ExitStack() as lost:
        with cluster.paused(f"{standby}-etcd"):
            for _ in range(12):  # A frozen machine receives nothing, but the kernel would for a paused process.
                nodes.grow_etcd()
            with nodes.frozen(standby):
                cluster.sql("CREATE TABLE acknowledged ()")
                lost.enter_context(nodes.down(primary, spare))
        assert not cluster.json("take-over", "--yes", "--node", standby)["complete"]
