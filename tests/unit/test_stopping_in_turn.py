"""When a catalogue machine that is asked to stop lets its etcd member go."""

import sys
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import leaving
from kestrel.launcher.ha.consensus import Unanswered, View
from kestrel.launcher.processes.roster import Roster
from kestrel.launcher.processes.supervisor import Program, Supervisor
from tests.support.rig import eventually


def view(primary, standby, **revisions):
    keys = {key.replace("_", "/"): revision for key, revision in revisions.items()}
    return View(primary, primary, standby, revisions=keys, values={"initialize": b"1"})


@pytest.mark.parametrize(
    ("seen", "voting", "running", "goes"),
    [
        (view("a", "b", leaving_b=5), "abc", "abc", True),
        (view("a", "b", leaving_b=5, leaving_a=6), "abc", "abc", True),
        (view("a", "b", leaving_b=5, leaving_a=4), "abc", "abc", False),
        (view("a", "b", leaving_b=5, leaving_a=4), "bc", "abc", False),
        (view("a", "b", leaving_b=5, leaving_c=4), "abc", "abc", False),
        (view("a", "b", leaving_b=5, leaving_c=4), "ab", "abc", True),
        (view("a", "b", leaving_b=5, leaving_a=3, starts_a=4), "abc", "abc", True),
        (view("a", "b", leaving_b=5), "bc", "bc", False),
        (view("b", None, leaving_b=5, leaving_a=4), "bc", "bc", False),
        (view("b", "c", leaving_b=5, leaving_a=4), "bc", "bc", True),
    ],
)
def test_it_goes_after_those_that_began_earlier_and_once_two_are_named(seen, voting, running, goes):
    assert leaving.is_turn_of("b", seen, set(voting), set(running)) == goes


async def looks_taken(monkeypatch, views, voting, running):
    """Each takes 5 s."""
    consensus = AsyncMock(**{"view.side_effect": views})
    monkeypatch.setattr(leaving, "Consensus", lambda *_: consensus)
    monkeypatch.setattr(leaving, "_defers", AsyncMock(return_value=False))
    monkeypatch.setattr(leaving, "_look", AsyncMock(return_value=(set(voting), set(running))))
    monkeypatch.setattr(leaving, "time", SimpleNamespace(monotonic=lambda: 5 * consensus.view.call_count))
    await leaving.wait_for_turn(SimpleNamespace(name="b", group=[], session=nullcontext))
    return consensus.view.call_count


async def test_an_election_in_etcd_is_waited_out_but_not_the_loss_of_its_majority(monkeypatch):
    assert await looks_taken(monkeypatch, [Unanswered, view("b", None), view("b", "c")], "bc", "bc") == 3
    assert await looks_taken(monkeypatch, [], "b", "bc") == 0


async def test_it_waits_longer_while_there_is_a_standby_to_name(monkeypatch):
    slow = [view("b", None)] * 6 + [view("b", "c")]
    assert await looks_taken(monkeypatch, slow, "bc", "bc") == 7
    assert await looks_taken(monkeypatch, slow, "bc", "b") == 4


@pytest.mark.parametrize(
    ("name", "received", "third_goes_at", "speaks_at"),
    [("c", 0, 99, 0), ("a", 9, 99, 2), ("b", 9, 1, 1), ("a", 8, 7, 7), ("b", 8, 7, 7), ("b", 8, 99, 16)],
)
async def test_a_named_node_leaves_the_first_turn_to_the_third_and_for_longer_if_that_lags(
    monkeypatch, name, received, third_goes_at, speaks_at
):
    clock = SimpleNamespace(now=0)

    async def seen():
        return view("a", "b", members_a=1, members_b=1, members_c=1, leaving_c=2 * (clock.now >= third_goes_at))

    async def tick(_):
        clock.now += 1

    async def status(_, address, *__):
        xlog = {"a": {"location": 9}, "b": {"received_location": 9}, "c": {"received_location": received}}
        return {"replication_state": "streaming", "xlog": xlog[address.name]}

    consensus = AsyncMock(**{"view.side_effect": seen})
    monkeypatch.setattr(leaving, "Consensus", lambda *_: consensus)
    monkeypatch.setattr(leaving, "_look", AsyncMock(return_value=(set("ab"), set("ab"))))  # The third is slow.
    monkeypatch.setattr(leaving, "ask_patroni", status)
    monkeypatch.setattr(leaving, "asyncio", SimpleNamespace(sleep=tick))
    monkeypatch.setattr(leaving, "time", SimpleNamespace(monotonic=lambda: clock.now))
    group = [SimpleNamespace(name=each) for each in "abc"]
    await leaving.wait_for_turn(SimpleNamespace(name=name, group=group, session=nullcontext))
    assert (clock.now, consensus.note.call_count) == (speaks_at, 1)


@pytest.mark.parametrize(("voting", "third_goes_at", "speaks_at"), [("abc", 7, 7), ("abc", 99, 16), ("ab", 99, 0)])
async def test_a_third_node_whose_patroni_is_away_gets_the_first_turn_if_it_still_votes(
    monkeypatch, voting, third_goes_at, speaks_at
):
    clock = SimpleNamespace(now=0)

    async def seen():
        return view("a", "b", members_a=1, members_b=1, leaving_c=2 * (clock.now >= third_goes_at))

    async def tick(_):
        clock.now += 1

    async def look(*_):
        return set(voting if clock.now < third_goes_at else "ab"), set("ab")

    consensus = AsyncMock(**{"view.side_effect": seen})
    monkeypatch.setattr(leaving, "Consensus", lambda *_: consensus)
    monkeypatch.setattr(leaving, "_look", look)
    monkeypatch.setattr(leaving, "ask_patroni", AsyncMock(return_value={}))
    monkeypatch.setattr(leaving, "asyncio", SimpleNamespace(sleep=tick))
    monkeypatch.setattr(leaving, "time", SimpleNamespace(monotonic=lambda: clock.now))
    group = [SimpleNamespace(name=each) for each in "abc"]
    await leaving.wait_for_turn(SimpleNamespace(name="b", group=group, session=nullcontext))
    assert (clock.now, consensus.note.call_count) == (speaks_at, 1)


async def test_the_wait_comes_after_the_services_have_stopped_even_if_the_start_failed(tmp_path):
    (directory := Directory(tmp_path)).make()
    command, seen = AsyncMock(return_value=[sys.executable, "-c", "import time; time.sleep(600)"]), []

    def find():
        found = [entry.find() for entry in Roster.load(directory).entries.values()]
        return found if len(found) == 2 and all(found) else None

    async def look():
        seen.extend(process.is_running() for process in processes)

    with pytest.raises(InterruptedError):
        async with Supervisor(directory) as supervisor:
            supervisor.start([Program("etcd", "member", command)])
            supervisor.before_these_stop(look)
            supervisor.start([Program("api", "api", command)])
            processes = await eventually(AsyncMock(side_effect=find))
            raise InterruptedError
    assert seen == [True, False] and not processes[0].is_running()
