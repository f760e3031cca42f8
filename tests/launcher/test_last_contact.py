"""A survivor must not pass for complete if it was replaced before the others were lost."""

import asyncio
import re
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher.ha import last_contact
from kestrel.launcher.ha.consensus import View
from tests.launcher.test_after_restore import upload
from tests.launcher.test_take_over import ADA, VOUCHED
from tests.support.nodes import STEADY_ROLES, Nodes
from tests.support.rig import eventually
from tests.support.traffic import GRID


def naming(standby, revision):
    return View("a", "a", standby, revisions={"sync": revision}, values={"initialize": b"1"})


@pytest.mark.parametrize(("heard", "own"), [(naming("c", 2), naming("b", 1)), (naming("b", 1), naming("c", 2))])
async def test_the_later_word_counts_of_its_watchdog_and_its_own_etcd_member(tmp_path, heard, own):
    node = SimpleNamespace(name="b", others=[SimpleNamespace(name="a")], file=tmp_path.joinpath)
    recorder = last_contact.Recorder(node, SimpleNamespace(view=AsyncMock(return_value=own)))
    recorder.note(heard, 1.0)
    recorder.note(None, 2.0)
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
    nodes.show_roles_to(standby)
    with ExitStack() as lost:
        with cluster.paused(f"{standby}-etcd"):
            for _ in range(12):  # A frozen machine receives nothing, but the kernel would for a paused process.
                nodes.grow_etcd()
            with nodes.frozen(standby):
                cluster.sql("CREATE TABLE acknowledged ()")
                lost.enter_context(nodes.down(primary, spare))
        assert not cluster.json(*VOUCHED, "--node", standby)["complete"]


@pytest.mark.slow
@pytest.mark.parametrize("role", [0, 1], ids=["replaced", "newly named"])
def test_just_after_a_change_of_roles_a_survivor_that_is_called_complete_has_every_write(start_cluster, role):
    """With default settings, under which a busy machine may change the roles again."""
    cluster = start_cluster(grid="[stores.ONE]", ha=True)
    primary, *standbys = (nodes := Nodes(cluster)).settle()
    nodes.show_roles_to(survivor := standbys[role])
    with ExitStack() as lost:
        with ExitStack() as away:
            if role:
                lost.enter_context(nodes.down(standbys[0]))
            else:
                away.enter_context(cluster.held(survivor))
            cluster.sql("CREATE TABLE acknowledged ()")
            lost.enter_context(nodes.down(*{primary, standbys[1]} - {survivor}))
        done = cluster.json(*VOUCHED, "--node", survivor)
        has_it = bool(cluster.sql("SELECT FROM pg_tables WHERE tablename = 'acknowledged'"))
        assert has_it == bool(role) and (has_it or not done["complete"]), done


@pytest.mark.slow
@pytest.mark.parametrize("role", [0, 1], ids=["primary", "synchronous"])
def test_a_survivor_that_was_cut_off_first_erases_nothing_that_the_others_spared(start_cluster, tmp_path, role):
    """As in a cut, each side sees the other fall silent. Here they take turns, which needs no network of their own."""
    cluster = start_cluster(STEADY_ROLES, grid=GRID + ADA, ha=True)
    upload(cluster.client, tmp_path, "demo:spared", "early")
    cluster.client.post("/v1/erasures/demo/spared")
    others = list((nodes := Nodes(cluster)).settle())
    nodes.show_roles_to(survivor := others.pop(role))
    with ExitStack() as lost, ExitStack() as unheard:
        with nodes.frozen(*others):
            cluster.wait_until((cluster.dir / f"{survivor}.last-contact").exists)
            unheard.enter_context(nodes.down(survivor))
        cluster.wait_until(lambda: survivor not in ((view := nodes.view()).last_primary, view.synchronous), 120)
        cluster.cli("erase", "demo:spared", "--undo")
        lost.enter_context(nodes.down(*others))
        unheard.close()
        heard_at = last_contact.recorded(SimpleNamespace(file=lambda kind: cluster.dir / f"{survivor}.{kind}")).at

        done = cluster.json("take-over", "--yes", "--one-disk", "--node", survivor)
        assert cluster.json("erase", "--list") == []
        assert cluster.sql("SELECT status FROM accounts WHERE name = 'ada'") == [{"status": "suspended"}]
        [since] = re.findall("may lack what was acknowledged after (.*?) UTC", done["notes"][0])
        assert not done["complete"] and datetime.fromisoformat(f"{since}Z") <= datetime.fromtimestamp(heard_at, UTC)
        cluster.client.download("demo:early", to=tmp_path / "back")
