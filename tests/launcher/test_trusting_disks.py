"""No empty or old disk votes, leads or feeds, and none that is ahead is given up. The nodes' folders, disks and answers
to each other are real. Etcd is stood in for, so that every state of the others can be tried."""

import asyncio
import json
import shutil
import signal
import subprocess
import time
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from itertools import product
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import click
import psycopg
import pytest
from aiohttp import ClientTimeout

from kestrel.catalogue.db import seen_eras
from kestrel.catalogue.db.primary import Lookout
from kestrel.launcher.commands import take_over as command
from kestrel.launcher.database import belonging, data_folder, postgres, take_over
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import catch_up, disk_check, eras, etcd, heirs, last_contact, words
from kestrel.launcher.ha.consensus import Unanswered, View
from kestrel.launcher.ha.eras import Era, Stage
from kestrel.launcher.ha.interim import Interim
from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.ports import free_ports
from kestrel.launcher.processes.roster import Roster
from tests.launcher.test_deploy import MACHINES, some_ports, write
from tests.support.cluster import wait_until
from tests.support.database import running_server

ONE, TWO, THREE = NODE_NAMES


@pytest.fixture(scope="module")
def disks(tmp_path_factory):
    """A primary's disk after a power cut, and a snapshot that lacks its last write."""
    folder = tmp_path_factory.mktemp("disks")
    with running_server(folder) as server, psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute("CHECKPOINT")
        old = shutil.copytree(server.data, folder / "old", ignore=shutil.ignore_patterns("postmaster.pid"))
        admin.execute("CREATE TABLE acknowledged ()")
    system, end = data_folder.control(old).system, data_folder.end_of_wal(server.data)
    yield SimpleNamespace(old=old, sound=server.data, system=system, end=end, password=server.password)
    shutil.rmtree(folder)


@pytest.fixture
def nodes(tmp_path, disks):
    home = write(tmp_path, MACHINES + some_ports())
    machines = {name: home.machine(f"127.0.0.1{name[-1]}") for name in NODE_NAMES}
    for machine in machines.values():
        belonging.require(machine, disks.system, "")
    return [Plan.load(machine).catalogue.node(machine, name) for name, machine in machines.items()]


def give(node, disk):
    """As much of it as is looked at."""
    shutil.rmtree(node.data, ignore_errors=True)
    if disk:
        node.data.mkdir(parents=True)
        for part in ("PG_VERSION", "global", "pg_wal"):
            (node.data / part).symlink_to(disk / part)


async def heard_by(node, *waiting):
    async with AsyncExitStack() as stack:
        for each in waiting:
            await stack.enter_async_context(words.answering(each))
        while len(heard := await words.of_others(node, with_end=True)) < len(waiting):
            pass  # On a busy machine an answer can be late.
        return heard


async def test_no_connection_to_a_waiting_node_is_kept_for_its_patroni(nodes):
    node, address = nodes[0], nodes[0].address
    async with words.answering(node), node.session() as session:
        answer = await session.get(f"{address.https(address.patroni)}/patroni", timeout=ClientTimeout(60))
        assert (answer.status, answer.headers["Connection"]) == (404, "close")


class Members:
    """Each of those that run has seen the node's member run, or not."""

    def __init__(self, node, seen):
        self._node, self._seen = node, seen

    def only(self, member):
        return Members(self._node, {name: seen for name, seen in self._seen.items() if name == member.name})

    async def membership(self):
        for seen in self._seen.values():
            url = self._node.address.https(self._node.address.etcd_peer)
            return [{"id": 1, "name": self._node.name, "peerURLs": [url], "clientURLs": ["its own"] * seen}]
        raise Unanswered

    async def view(self):
        raise Unanswered


async def test_a_new_machine_votes_as_a_founder_only_on_the_word_of_both_others(nodes):
    node, *others = nodes
    for states in product(["down", "waits with a log", "blank", "has seen it", "has not"], repeat=2):
        async with AsyncExitStack() as stack:
            seen = {}
            for other, state in zip(others, states, strict=True):
                shutil.rmtree(folder := other.directory.etcd_data(other.name), ignore_errors=True)
                if state != "blank":
                    (folder / "member" / "wal").mkdir(parents=True)
                if state != "down":
                    await stack.enter_async_context(words.answering(other, for_etcd=True))
                if state.startswith("has"):
                    seen[other.name] = state == "has seen it"
            way = await etcd._way_in(node, Members(node, seen), gave_up=False)
        assert way == ("new" if set(states) <= {"blank", "has not"} else None), states


async def test_a_log_does_not_vote_if_it_is_put_back_or_from_before_a_take_over(nodes):
    node, odometer = nodes[0], nodes[0].odometer

    async def way_in(count):
        (odometer.beside_log.parent / "member" / "wal").mkdir(parents=True, exist_ok=True)
        odometer.beside_log.write_bytes(count.to_bytes(8))
        return await etcd._way_in(node, Members(node, {}), gave_up=False)

    assert not await way_in(499)  # The disk is empty, and cannot tell.
    odometer.advance()
    assert not await way_in(499)
    assert await way_in(500) == "existing"
    eras.enter(node, Era(5, TWO), Stage.BEGUN)
    Interim(node, node.hosts, postgres.Sizing(), AsyncMock())._forget_etcd()
    assert not await way_in(500)


def view_with(disks, values=(), **roles):
    return View(values={"initialize": disks.system.encode(), f"starts/{ONE}": b"unsealed"} | dict(values), **roles)


@pytest.mark.parametrize("backed_up", [True, False])
@pytest.mark.parametrize(("marked", "forked"), [(True, True), (True, False), (False, True)])
async def test_a_former_primarys_disk_rejoins_only_if_it_has_all_that_it_wrote(nodes, disks, marked, forked, backed_up):
    history = {"history": json.dumps([[1, disks.end.position, "no recovery target specified"]]).encode()}
    marks = {ONE: disks.end.position} if marked else {}
    view = view_with(disks, history if forked else (), leader=TWO, last_primary=TWO, synchronous=THREE, marks=marks)
    for disk in disks.sound, disks.old:
        give(node := nodes[0], disk)
        await disk_check._DiskCheck(node, AsyncMock(), backed_up)._join(view)
        assert node.data.exists() == (disk == disks.sound)


@pytest.mark.parametrize("at_first", ["sound", None])
async def test_a_node_that_waits_is_judged_by_the_disk_that_it_has_at_last(nodes, disks, at_first):
    give(node := nodes[0], at_first and disks.sound)
    check = disk_check._DiskCheck(node, AsyncMock(**{"note.return_value": 1}), backed_up=False)
    assert await check._join(view_with(disks, last_primary=ONE, synchronous=TWO))
    give(node, disks.old)
    answer = {f"disks/{TWO}": json.dumps({"question": 1, "end": disks.end}).encode()}
    await check._join(view_with(disks, answer, last_primary=ONE, synchronous=TWO))
    assert not node.data.exists() and node.data.with_name("postgres.old").exists()


@contextmanager
def serving(data, password, *, standby):
    def answers():
        with suppress(psycopg.OperationalError), psycopg.connect(server.url()):
            return True

    if standby:
        (data / "standby.signal").touch()
    server = postgres.Server(data, free_ports(1)[0], password)
    argv = [*server.prepare(postgres.Sizing(crossings=True)), "--fsync=off", "--wal_keep_size=1GB"]
    with subprocess.Popen(argv) as process:
        try:
            wait_until(answers)
            yield server.url()
        finally:
            process.send_signal(signal.SIGINT)


@pytest.mark.parametrize("same_history", [True, False])
def test_a_standby_takes_the_others_wal_only_if_that_continues_its_own(disks, tmp_path, monkeypatch, same_history):
    monkeypatch.setattr(catch_up, "_ASKING_SECONDS", 20)
    monkeypatch.setattr(catch_up, "_FETCHING_SECONDS", 20)
    sound, old = (shutil.copytree(each, tmp_path / each.name) for each in (disks.sound, disks.old))
    if not same_history:
        with serving(old, disks.password, standby=False) as url, psycopg.connect(url) as db:
            db.execute("SELECT pg_switch_wal()")
    own, other = (old, sound) if same_history else (sound, old)
    with serving(own, disks.password, standby=True) as ours, serving(other, disks.password, standby=True) as theirs:
        with suppress(ValueError, TimeoutError, *words.SERVER_ERRORS):
            asyncio.run(catch_up.catch_up(ours, [theirs]))
        assert any(b"acknowledged" in file.read_bytes() for file in (own / "pg_wal").glob("0*"))
    shutil.rmtree(sound)
    shutil.rmtree(old)


async def test_a_node_takes_over_only_if_none_that_waits_is_ahead_of_it(nodes, disks):
    node, other, _ = nodes
    for own, theirs in product([disks.old, disks.sound], [None, disks.old, disks.sound]):
        give(node, own)
        give(other, theirs)
        why = take_over.objection(node, await heard_by(node, other))
        assert f"{TWO} is up, and holds writes" in why if (own, theirs) == (disks.old, disks.sound) else not why


@pytest.mark.parametrize(("patience", "why"), [(60, "holds writes"), (0.1, "cannot say yet")])
async def test_a_node_with_a_slow_disk_does_not_pass_for_down(nodes, disks, monkeypatch, patience, why):
    (node, other, _), own = nodes, words._own
    give(node, disks.old)
    give(other, disks.sound)
    last_contact.record(node, last_contact.Contact(0, "the primary", 0))
    monkeypatch.setattr(words, "_own", lambda *arguments: time.sleep(2.5) or own(*arguments))
    monkeypatch.setattr(words, "_FOR_A_SLOW_DISK", patience, raising=False)
    monkeypatch.setattr(Roster, "find_supervisor", lambda _: True)
    monkeypatch.setattr(click, "confirm", Mock(side_effect=AssertionError("It offers to take over.")))
    async with words.answering(other):
        with pytest.raises(LaunchError, match=why):
            await asyncio.to_thread(command.take_over.callback, node.directory, None, None, True, True, False, False)


async def test_a_take_over_says_why_it_leaves_a_cell_out(tmp_path, disks, monkeypatch, capsys):
    home = write(tmp_path, "cells = 2" + MACHINES + some_ports())
    here, there = home.machine("127.0.0.11"), home.machine("127.0.0.12")
    for group in Plan.load(here).groups(here):
        belonging.require(group.directory, disks.system, "")
        give(node := group.nodes[ONE], disks.old)
        last_contact.record(node, last_contact.Contact(0, "the primary", 0))
    give(ahead := Plan.load(there).groups(there)[1].nodes[TWO], disks.sound)
    monkeypatch.setattr(Roster, "find_supervisor", lambda _: True)
    monkeypatch.setattr(click, "confirm", Mock(side_effect=click.Abort))
    async with words.answering(ahead):
        with pytest.raises(click.Abort):
            await asyncio.to_thread(command.take_over.callback, here, None, None, True, True, False, False)
    assert f"Cell 1 is not taken over, since cell1-{TWO} is up, and holds writes" in capsys.readouterr().err


@pytest.mark.parametrize("watched", [False, True])
def test_a_deposed_survivor_names_no_time_after_its_successor_was_named(nodes, disks, watched):
    give(node := nodes[0], disks.sound)
    last_contact.record(node, last_contact.Contact(time.time(), None, 0))  # It has met its successor.
    for at, primary, timeline in [(10, ONE, 1), (20, ONE, 1), (30, TWO, 1), (40, TWO, 2)] * watched:
        member = {f"members/{primary}": json.dumps({"timeline": timeline}).encode()}
        take_over.timelines.note(node, View(primary, primary, values=member), at)
    lacks = "what was acknowledged after 1970-01-01 00:00:20" if watched else "the last acknowledged writes"
    assert lacks in take_over.examine(None, node, None, {}, stopped_first=False).finding


async def test_a_node_takes_over_from_two_that_cannot_vote(nodes, disks):
    for each in nodes:
        give(each, disks.sound)
    assert not take_over.objection(nodes[0], await heard_by(*nodes))


async def test_an_heir_that_cannot_commit_takes_over_anew_although_its_follower_answers(nodes, disks):
    heir, follower, _ = nodes
    for each in heir, follower:
        give(each, disks.sound)
        eras.enter(each, era := Era(5, ONE, paired=True), Stage.INTERIM)
        era.settings_in(each.data).touch()
    last_contact.record(heir, last_contact.Contact(0, "the primary", 0))
    heard = await heard_by(heir, follower)
    assert not (await asyncio.to_thread(take_over.examine, None, heir, None, heard, stopped_first=True)).done


async def test_a_take_over_looks_again_after_its_question(nodes, disks, monkeypatch):
    for each in nodes:
        give(each, disks.sound)
        (each.directory.etcd_data(each.name) / "member" / "wal").mkdir(parents=True)
        each.odometer.advance()
    node, *others = nodes
    last_contact.record(node, last_contact.Contact(0, "the primary", 0))
    loop = asyncio.get_running_loop()

    def confirm(*_, **__):
        for each in others:
            asyncio.run_coroutine_threadsafe(back.enter_async_context(words.answering(each)), loop).result()

    monkeypatch.setattr(click, "confirm", confirm)
    monkeypatch.setattr(Roster, "find_supervisor", lambda _: True)
    async with AsyncExitStack() as back:
        with pytest.raises(LaunchError, match="still answers"):
            await asyncio.to_thread(command.take_over.callback, node.directory, None, None, True, True, False, False)
    assert eras.of(node) == Era()


async def test_an_heir_serves_only_from_the_latest_disk(nodes, disks):
    heir, follower, _ = nodes
    give(follower, disks.sound)
    eras.enter(follower, era := Era(5, ONE, heard=True), Stage.INTERIM)
    era.settings_in(follower.data).touch()
    for sound, answers, paired, marked in product([True, False], repeat=4):
        give(heir, disks.sound if sound else disks.old)
        eras.enter(heir, Era(5, ONE, paired=paired), Stage.INTERIM)
        last_contact.record(heir, last_contact.Contact(0, "the primary", disks.end.position * marked))
        why = heirs.hindrance(heir, await heard_by(heir, *[follower] * answers))
        assert bool(why) == ((paired and not answers) or (not sound and (answers or marked))), why


async def test_an_heir_hands_over_only_to_an_etcd_that_has_met_all_three(nodes, disks):
    give(heir := nodes[0], disks.sound)
    eras.enter(heir, Era(5, ONE, paired=True), Stage.INTERIM)
    interim, new_etcd = Interim(heir, heir.hosts, postgres.Sizing(), AsyncMock()), AsyncMock()
    interim._in_step, new_etcd.view.return_value = AsyncMock(return_value=2), View()
    new_etcd.has_met_all.side_effect = [False, True]
    assert await interim._gather(new_etcd, [])
    assert new_etcd.view.await_count == 2 and new_etcd.adopt.await_count == 1


async def test_an_old_node_hears_of_a_take_over_from_a_node_that_waits_with_a_copy(nodes, disks):
    heir, old, _ = nodes
    eras.enter(heir, Era(5, ONE), Stage.BEGUN)
    for disk in None, disks.sound:
        give(heir, disk)
        words._heed(old, (await heard_by(old, heir))[ONE])
        assert eras.of(old).number == (5 if disk else 0)


async def test_a_machine_that_restarts_goes_back_to_no_earlier_era_or_interim(tmp_path, monkeypatch):
    monkeypatch.setattr(seen_eras, "_folder", tmp_path / "eras")

    async def is_used(*settings):
        admin.execute("SET synchronous_commit = local; ALTER DATABASE postgres RESET ALL")
        for each in settings:
            admin.execute(f"ALTER DATABASE postgres SET kestrel.{each}")
        with closing(Lookout(server.url(), lambda: None)) as lookout:
            await asyncio.to_thread(wait_until, lambda: lookout._era or lookout._timelines)
            return bool(lookout._timelines)

    with running_server(tmp_path, durable=False) as server, psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute("ALTER SYSTEM SET synchronous_standby_names = 'one'")
        admin.execute("SELECT pg_reload_conf()")
        wait_until(lambda: admin.execute("SHOW synchronous_standby_names").fetchone()[0])
        old, interim, whole = ["era=0"], ["era=5", "interim=on"], ["era=5"]
        used = [await is_used(*each) for each in (old, interim, old, interim, whole, interim, whole)]
    assert used == [True, True, False, True, True, False, True]
