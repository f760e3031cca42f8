"""Whatever a batch of deletions asks for, and whatever has changed since it was planned."""

from collections import Counter
from copy import copy
from datetime import UTC, datetime, timedelta

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from kestrel.decisions.deletion.dooming import WITNESS_VALIDITY, Intent, Wants, Warrant, doom
from kestrel.model.files import DidState, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.stores import Downtime, Store

NOW = datetime(2030, 1, 1, tzinfo=UTC)
SECOND = timedelta(seconds=1)
STORES = (1, 2, 3, 4)
STORE = st.sampled_from(STORES)
# What is to go, its witnesses, and how many seconds ago they were checked.
PLANS = st.lists(st.tuples(STORE, st.sets(STORE, max_size=2), st.sampled_from([0, 29, 31])), max_size=4)
LOCKS = st.lists(st.builds(Lock, st.integers(1, 2), st.sampled_from([*STORES, -1, -2]), st.just(1)), max_size=4)


def grid(**first):
    return Grid(Store(id_, f"S{id_}", f"https://s{id_}/", **first if id_ == 1 else {}) for id_ in STORES)


def file_at(stores, locks=(), bad=()):
    replicas = (Replica(store, store, ReplicaState.BAD if store in bad else ReplicaState.AVAILABLE) for store in stores)
    return File(1, "t", "f", 7, 7, 1, DidState.REGISTERED, NOW, tuple(replicas), frozenset(locks))


def intent(store, witnesses, age=0):
    seen = replace(file_at(STORES), seen_at=NOW - age * SECOND)
    return Intent(seen, seen.replicas[store - 1], tuple(seen.replicas[witness - 1] for witness in witnesses))


def granted(file, intents, stores=None, wants=Wants()):  # noqa: B008
    outcomes = doom(stores or grid(), {file.id: file}, intents, {file.id: wants})
    return [one for one, outcome in zip(intents, outcomes, strict=True) if isinstance(outcome, Warrant)]


@settings(max_examples=500)
@given(plans=PLANS, gone=st.sets(STORE, max_size=1), bad=st.sets(STORE, max_size=1))
@example(plans=[(1, {2}, 0), (2, {3}, 0)], gone=set(), bad=set())
@example(plans=[(1, {2}, 31)], gone=set(), bad=set())
@example(plans=[(1, {2}, 0)], gone=set(), bad={2})
def test_each_deletion_rests_on_recent_witnesses_that_stay(plans, gone, bad):
    file = file_at(sorted(set(STORES) - gone), bad=bad)
    for one in granted(file, [intent(*plan) for plan in plans]):
        assert one.witnesses and set(one.witnesses) <= set(file.available)
        assert NOW - one.file.seen_at <= WITNESS_VALIDITY


@settings(max_examples=500)
@given(stores=st.sets(STORE, min_size=1), locks=LOCKS, order=st.permutations(STORES))
@example(stores={1, 2}, locks=[Lock(1, -1, 1), Lock(1, -2, 1)], order=STORES)
@example(stores={1, 2}, locks=[Lock(1, 1, 1)], order=STORES)
def test_rules_keep_what_they_are_owed(stores, locks, order):
    """Every copy is offered for deletion, with every witness, until no more will go."""
    file = file_at(sorted(stores), locks)
    for store in order:
        for witness in STORES:
            granted(file, [intent(store, [witness])])
    left, locked = set(file.holders), {lock.store for lock in locks if lock.store > 0}
    asked = Counter(lock.rule for lock in set(locks))
    owed = max((asked[lock.rule] for lock in locks if lock.store < 0), default=1)
    if locked and not locked & stores:
        assert left == stores
    else:
        assert left >= locked & stores
        assert len(left) == max(len(locked & stores), min(owed, len(stores)))


@pytest.mark.parametrize(
    ("store", "replica", "wants"),
    [
        ({"can_delete": False}, {}, Wants()),
        ({"downtimes": (Downtime(NOW - SECOND),)}, {}, Wants()),
        ({}, {"keep_until": NOW + SECOND}, Wants()),
        ({}, {"cached_at": NOW}, Wants()),
        ({}, {}, Wants(pending=True)),
        ({}, {}, Wants(sources=frozenset({"S1"}))),
    ],
)
def test_a_copy_that_something_keeps_stays(store, replica, wants):
    file, intents = file_at([1, 2]), [intent(1, [2])]
    assert granted(copy(file), intents) == intents
    file.change(file.replicas[0], **replica)
    assert granted(file, intents, grid(**store), wants) == []
    assert file.holders == (1, 2)


def test_the_last_copy_outside_a_cache_stays():
    file = file_at([1, 2])
    file.change(file.replicas[0], cached_at=NOW)
    assert granted(file, [intent(2, [1])], grid(cache=True)) == []


@pytest.mark.parametrize(("age", "bad", "goes"), [(0, (), True), (31, (), False), (0, [2], False)])
def test_a_scratch_copy_is_doomed_only_with_a_witness(age, bad, goes):
    file, scratch = file_at([1, 2, 3], bad=bad), Replica(9, 2, ReplicaState.LEFTOVER, keep_until=NOW + 60 * SECOND)
    file.replicas += (scratch,)
    assert bool(granted(file, [intent(1, [2], age)._replace(scratch=scratch, read_from=NOW - age * SECOND)])) == goes
    assert file.replicas[-1] == replace(scratch, **{"state": ReplicaState.DELETING} if goes else {"keep_until": None})
    assert file.replicas[1].read_at == (None if bad else NOW - age * SECOND)


@pytest.mark.parametrize("closing", [{"can_read": False}, {"downtimes": (Downtime(NOW),)}])
def test_a_witness_whose_store_has_closed_since_its_check_is_none(closing):
    assert granted(file_at(STORES), [intent(2, [1])])
    assert not granted(file_at(STORES), [intent(2, [1])], grid(**closing))


@pytest.mark.parametrize(
    ("draining", "dead", "source", "goes"),
    [(True, True, None, True), (True, False, None, False), (False, True, None, False), (True, True, "S1", False)],
)
def test_a_drain_does_not_keep_a_source_beside_tape_for_a_dead_store(draining, dead, source, goes):
    fields = {1: {"draining": draining}, 2: {"tape": True}, 3: {"sick_writing_since": NOW if dead else None}}
    stores = Grid(Store(id_, f"S{id_}", f"https://s{id_}/", **fields[id_]) for id_ in fields)
    file = file_at([1, 2], [Lock(1, 2, 1), Lock(2, 3, 1)])
    assert bool(granted(file, [intent(1, {2})], stores, Wants(sources=frozenset([source])))) == goes
