"""A dataset's room is reserved before its recall begins, and tapes are told which files belong together."""

import asyncio
import base64
import json
from functools import partial

import pytest

from kestrel.catalogue.lifecycle import recall_lines
from kestrel.catalogue.policy import rules
from kestrel.decisions.scheduling.recall_order import Place, Space, Verdict, decide, seconds_until
from kestrel.model.files import DidKind
from kestrel.net.client import Http
from kestrel.standin.library import work_done
from kestrel.standin.spec import TapeSpec
from tests.support.rig import eventually
from tests.support.stored import name_first

GO, WAIT, FULL = Verdict


@pytest.mark.parametrize(
    ("line", "space", "verdicts"),
    [
        ([(10, None), (10, None), (2, None)], Space(15, 15), [GO, WAIT, WAIT]),
        ([(20, None), (10, None)], Space(15, 15), [FULL, GO]),
        ([(10, None), (2, None)], Space(15, 5), [FULL, GO]),
        ([(10, None), (2, None)], Space(15, 5, passing=10), [WAIT, WAIT]),
        ([(10, None, False), (2, None)], Space(15, 5, passing=10), [FULL, GO]),
        ([(4, 1.0), (10, None, False), (2, None)], Space(15, 9, passing=6), [GO, WAIT, WAIT]),
        ([(6, 2.0), (6, 1.0)], Space(15, 8), [WAIT, GO]),
        ([(6, 1.0), (6, 2.0), (1, None)], Space(12, 10, arriving=2), [GO, GO, WAIT]),
    ],
)
def test_the_oldest_goes_first_unless_it_has_no_hope(line, space, verdicts):
    decided = decide([Place(n, *one) for n, one in enumerate(line)], space)
    assert [decided[n] for n in range(len(line))] == verdicts


def test_a_start_is_expected_by_the_pace_or_by_the_ends_of_rules():
    ends = [(90.0, 10), (30.0, 5)]
    assert [seconds_until(short, None, ends) for short in (0, 5, 6, 16)] == [0, 30, 90, None]
    assert [seconds_until(short, 0.1, ends) for short in (1, 15, 16)] == [10, 90, 160]


async def on_tape(start, **sizes):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.01, mount_delay=0.05, drives=2, drive_rate=2000)})
    await rig.change("B", capacity=1500)
    async with rig.running():
        for name, count in sizes.items():
            await rig.fill(name, "T", count)
            await rig.place(name, "T")
    return rig


def at_b(rig):
    names = [name_first(path).partition("-")[0] for path in rig.files_at("B")]
    return {name: names.count(name) for name in names}


async def waits_of(rig, uuid):
    rule = (await rig.db.read(lambda tx: rules.get(tx, [uuid])))[uuid]
    return await eventually(lambda: rig.db.read(partial(recall_lines.waiting, rule=rule.id)))


async def test_datasets_that_do_not_fit_together_come_whole_and_oldest_first(start):
    rig = await on_tape(start, third=2, second=10, first=10)
    first = await rig.add_rule("first", "B", lifetime=3600)
    second, third = [await rig.add_rule(name, "B") for name in ("second", "third")]
    await rig.evaluate()
    async with rig.running():
        await rig.until_state(first)
    async with rig.running():  # The line outlasts its movers.
        [wait], [last] = await waits_of(rig, second), await waits_of(rig, third)
        assert (wait[1:6], last[1:6]) == ((1, 10, 1000, 0, 500), (1, 2, 200, 1, 700))
        assert 3400 < wait.seconds < 3600
        assert at_b(rig) == {"first": 10} and work_done(rig.sites["T"].state)[1] == 10
        assert (await rig.progress(second)).state == "REPLICATING"
        await rig.remove_rule(first)
        await rig.until_state(second)
        await rig.until_state(third)


async def test_a_containers_datasets_take_turns_and_one_that_cannot_fit_holds_up_none(start):
    rig = await on_tape(start, huge=17, one=8, two=8)
    await rig.create("box", DidKind.CONTAINER)
    await rig.attach("box", "one", "two")
    huge, box = await rig.add_rule("huge", "B"), await rig.add_rule("box", "B")
    async with rig.running():
        await rig.until_state(huge, "STUCK")
        assert "no room for 1.7 kB" in (await rig.progress(huge)).error
        await rig.until_true(lambda: at_b(rig) == {"one": 8})
        assert [one.files for one in await waits_of(rig, box)] == [8]
        assert work_done(rig.sites["T"].state)[1] == 8
        await rig.change("B", capacity=1600)
        await rig.until_state(box)


async def test_copies_from_disk_leave_reserved_room_alone_until_its_rule_ends(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.01, mount_delay=3600)})
    await rig.change("B", capacity=1500)
    await rig.fill("cold", "T", 10)
    await rig.fill("warm", "A", 8)
    async with rig.running():
        await rig.place("cold", "T")
        cold = await rig.add_rule("cold", "B")
        await rig.until("SELECT true FROM recalls")
        warm = await rig.add_rule("warm", "B")
        await rig.until("SELECT true FROM tasks WHERE error LIKE '%keeps its room%'")
        assert at_b(rig) == {"warm": 5}
        await rig.remove_rule(cold)
        await rig.until_state(warm)


async def test_each_write_to_tape_names_its_dataset_and_its_size(start, monkeypatch):
    rig, sent = await start(T={"tape": TapeSpec(archive_delay=0.01)}), {}
    files = await rig.fill("run", "A", 3)
    await rig.upload("alone", "A")
    send = Http.send

    def noted(http, method, url, headers, *rest, **named):
        if method == "COPY":
            sent[url.startswith(rig.store("T").url), name_first(url).partition(".")[0]] = headers
        return send(http, method, url, headers, *rest, **named)

    monkeypatch.setattr(Http, "send", noted)
    async with rig.running():
        await asyncio.gather(rig.place("run", "T", "B"), rig.place("alone", "T"))
    assert {key for key, headers in sent.items() if "ArchiveMetadata" in headers} == {(True, f.name) for f in files}
    assert json.loads(base64.b64decode(sent[True, "run-0"]["ArchiveMetadata"])) == {
        "schema_version": 1,
        "collocation_hints": {"0": "t", "1": "run"},
        "additional_hints": {"1": {"length": 3, "size": 300}, "activity": "User Subscriptions"},
        "file_metadata": {"size": 100, "adler32": f"{files[0].adler32:08x}"},
    }
