"""Every order of a write with two renamings, a promotion or a disk that steps back, around one look-up at a standby.

A log is what a node has received, since a node speaks only once it has replayed that.
"""

from typing import NamedTuple

import pytest

from kestrel.decisions.nodes.marks import Mark, Word

NODES = range(3)
NOBODY, REMOVED = frozenset(), "removed"
FIRST = Mark("first", 0, 1, 2)


class Reader(NamedTuple):
    due: frozenset  # Acknowledged before it began.
    node: int | None = None
    before: Word | None = None
    data: frozenset | None = None
    confirmed: bool = False
    witness: Word | None = None


class World(NamedTuple):
    logs: tuple = ((FIRST,),) * 3  # Of marks, removals, and writes, which are their primaries' numbers.
    runs: tuple = (0, 1, 2)
    waits_for: tuple = (frozenset({1}), None, None)  # None at a standby. A deposed primary goes on.
    leader: int = 0
    named: int | None = 1
    moving: tuple | None = None  # The next standby, and the log that it must have.
    acknowledged: frozenset = frozenset()
    shown: frozenset = frozenset()
    reader: Reader | None = None
    left: tuple = ()  # The events that may yet happen.

    def spend(self, kind):
        at = self.left.index(kind)
        return self._replace(left=self.left[:at] + self.left[at + 1 :])

    def at(self, node, **changes):
        return self._replace(
            **{k: (*getattr(self, k)[:node], v, *getattr(self, k)[node + 1 :]) for k, v in changes.items()}
        )

    def append(self, node, record):
        return self.at(node, logs=(*self.logs[node], record))

    def has(self, node, log):
        return self.logs[node][: len(log)] == log

    def writes(self, node):
        return frozenset(record for record in self.logs[node] if isinstance(record, tuple))

    def word(self, node):
        last = next((one for one in reversed(self.logs[node]) if not isinstance(one, tuple)), REMOVED)
        return Word(self.runs[node], 0, self.waits_for[node] is not None, None if last == REMOVED else last)


def enforce(world, node, waits_for, flaw):
    word = world.word(node)
    if word.mark and not (waits_for == NOBODY and word.is_holder) and flaw != "the mark stays":
        world = world.append(node, REMOVED)
    return world.at(node, waits_for=waits_for)


def of_primary(world, node, flaw):
    log, waits_for = world.logs[node], world.waits_for[node]
    if "write" in world.left:
        yield world.spend("write").append(node, (node,))
    for end, record in enumerate(log, 1):
        if isinstance(record, tuple) and waits_for and all(world.has(each, log[:end]) for each in waits_for):
            yield world._replace(acknowledged=world.acknowledged | {record})
    for other in (each for each in NODES if world.waits_for[each] is None):
        if world.has(node, world.logs[other]) and len(world.logs[other]) < len(log):
            yield world.append(other, log[len(world.logs[other])])
    if node != world.leader:
        yield world.at(node, waits_for=None, runs=node + 10)
        return
    if world.moving and world.has(*world.moving):
        yield world._replace(named=world.moving[0], moving=None)
    if not world.moving and world.named is not None and waits_for != {world.named}:
        yield enforce(world, node, frozenset({world.named}), flaw)
    if not world.moving and waits_for == {world.named} and "mark" in world.left:
        [third] = set(NODES) - {node, world.named}
        yield world.spend("mark").append(node, Mark("second", 0, world.runs[world.named], world.runs[third]))
    for other in set(NODES) - {node, world.named} if "move" in world.left else ():
        held = enforce(world, node, NOBODY if world.named is None else frozenset({world.named, other}), flaw)
        yield held.spend("move")._replace(moving=(other, held.logs[node]))


def of_standby(world, node, flaw):
    if node == world.named and "promote" in world.left:
        yield world.spend("promote").at(node, waits_for=NOBODY)._replace(leader=node, named=None, moving=None)
    if not world.has(world.leader, world.logs[node]):  # It is rewound.
        yield world.at(node, logs=world.logs[node][:-1], runs=node + 20)
    if node != world.named and "step back" in world.left:  # A named node's disk is first compared with the primary's.
        run = world.runs[node] if flaw == "nodes are named" else node + 30
        for end in range(1, len(world.logs[node])):
            after = world.spend("step back").at(node, logs=world.logs[node][:end], runs=run)
            if world.moving and world.moving[0] == node and flaw != "a start goes unseen":  # It must confirm anew.
                after = after._replace(moving=(node, world.logs[world.leader]))
            yield after


def of_reader(world, flaw):
    if not (reader := world.reader):
        if not world.shown:
            yield world._replace(reader=Reader(world.acknowledged))
        return
    for node in NODES:
        word = world.word(node)
        if not reader.witness and word.vouches_for(word):
            yield world._replace(reader=reader._replace(witness=word))
        if not reader.before and word.is_holder:
            yield world._replace(reader=reader._replace(node=node, before=word))
    if not reader.before or world.runs[reader.node] != reader.before.run:
        return
    if reader.data is None:  # A primary's own commits show once they are confirmed.
        data = frozenset(one for one in world.writes(reader.node) if one[0] != reader.node or one in world.acknowledged)
        yield world._replace(reader=reader._replace(data=data, confirmed=flaw == "no second look"))
    elif not reader.confirmed and world.word(reader.node).mark == reader.before.mark:
        yield world._replace(reader=reader._replace(confirmed=True))
    elif reader.confirmed and (flaw == "no witness" or (reader.witness and reader.witness.vouches_for(reader.before))):
        yield world._replace(reader=None, shown=reader.data | {"answered" if reader.due <= reader.data else "stale"})


def explore(flaw, events):
    """The first breach, and how many states with an answer there are."""
    seen, ahead, answers = {World(left=events)}, [World(left=events)], 0
    while ahead:
        world = ahead.pop()
        answers += "answered" in world.shown
        if "stale" in world.shown:
            return "stale", answers
        if not (world.acknowledged | world.shown) - {"answered"} <= world.writes(world.leader):
            return "lost", answers
        steps = (of_standby if world.waits_for[node] is None else of_primary for node in NODES)
        following = {*of_reader(world, flaw)}.union(*(step(world, node, flaw) for node, step in enumerate(steps)))
        ahead += following - seen
        seen |= following
    return None, answers


RENAMED_TWICE = "write", "move", "move", "mark"
PROMOTED = "write", "move", "promote", "mark"
STEPPED_BACK = "write", "move", "step back"
ALL = *RENAMED_TWICE, "promote", "step back"


@pytest.mark.parametrize("events", [RENAMED_TWICE, PROMOTED, STEPPED_BACK])
def test_no_answer_is_stale_and_nothing_that_was_shown_is_lost(events):
    breach, answers = explore(None, events)
    assert not breach and answers > 10


@pytest.mark.slow
@pytest.mark.timeout(900)  # It takes 80 s of a core.
def test_nor_with_all_events_together():
    breach, answers = explore(None, ALL)
    assert not breach and answers > 1000


@pytest.mark.parametrize(
    ("flaw", "events"),
    [
        ("no witness", RENAMED_TWICE),
        ("the mark stays", RENAMED_TWICE),
        ("nodes are named", STEPPED_BACK),
        ("no second look", PROMOTED),
        ("a start goes unseen", (*STEPPED_BACK, "promote")),
    ],
)
def test_each_step_is_needed(flaw, events):
    assert explore(flaw, events)[0]
