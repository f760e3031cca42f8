from collections import Counter
from datetime import UTC, datetime
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from kestrel.decisions.files import narrowing
from kestrel.decisions.files.consequences import needs, tallies
from kestrel.model.files import DidState, File, Lock, Replica, ReplicaState

NOW = datetime(2027, 1, 1, tzinfo=UTC)
STORES = st.integers(1, 4)
STATES = st.sampled_from([*ReplicaState, *[ReplicaState.AVAILABLE] * 4])
REPLICAS = st.lists(st.tuples(STORES, STATES, st.sampled_from([None, NOW])), max_size=5)
LOCKS = st.dictionaries(st.tuples(st.integers(1, 6), STORES | st.integers(-2, -1)), st.booleans(), max_size=14)


def difference(before, file):
    counts = Counter(tallies(file))
    counts.subtract(tallies(before))
    return {key: count for key, count in counts.items() if count}, needs(file) - needs(before)


def replicas_of(drawn):
    return tuple(Replica(n, store, state, keep_until=until) for n, (store, state, until) in enumerate(drawn))


@settings(max_examples=1000, deadline=None)
@given(LOCKS, REPLICAS, REPLICAS)
def test_a_narrowed_change_has_the_same_consequences(locks, old, new):
    locks = frozenset(Lock(rule, store, rule % 2, leaving and store > 0) for (rule, store), leaving in locks.items())
    before = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, NOW, replicas_of(old), locks, frozenset([9]))
    file = structs.replace(before, replicas=replicas_of(new))
    with patch.object(narrowing, "FEW", 0):
        assert difference(*narrowing.narrowed(before, file)) == difference(before, file)


@pytest.mark.parametrize("last", [4, 7], ids=["all locked", "one spare"])
@settings(max_examples=1000, deadline=None)
@given(LOCKS, st.booleans(), REPLICAS, REPLICAS, REPLICAS, st.sampled_from(DidState))
def test_so_has_one_that_leaves_sound_copies_elsewhere_alone(last, locks, stuck, kept, old, new, state):
    locks = {Lock(rule, store, rule % 2, leaving) for (rule, store), leaving in locks.items() if stuck or store > 0}
    locks |= {Lock(7, store, 1, False) for store in (4, 5, 6)}
    kept = [*kept, *((store, ReplicaState.AVAILABLE, None) for store in {4, 5, 6, last})]
    replicas = replicas_of([*kept, *old, *new])
    stay, end = len(kept), len(kept) + len(old)
    before = File(1, "s", "f", 1, 1, 1, state, NOW, replicas[:end], frozenset(locks), frozenset([9]))
    file = structs.replace(before, replicas=replicas[:stay] + replicas[end:])
    with patch.object(narrowing, "FEW", 0):
        assert difference(*narrowing.narrowed(before, file)) == difference(before, file)


def test_the_last_missing_copy_of_a_popular_file_ends_the_charge_for_a_spare_one_elsewhere():
    locks = frozenset(Lock(rule, 1 + rule % 3, 1) for rule in range(100))
    replicas = replicas_of([(store, ReplicaState.AVAILABLE, None) for store in (1, 2, 4, 3)])
    before = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, NOW, replicas[:-1], locks)
    file = structs.replace(before, replicas=replicas)
    assert difference(*narrowing.narrowed(before, file)) == difference(before, file)
    assert difference(before, file)[0]["held", 1, 4] == -1


def test_an_heir_takes_over_the_open_upload_of_a_popular_file():
    locks = frozenset(Lock(rule, 1 + rule % 2, 1) for rule in range(100))
    replicas = replicas_of(
        [(1, ReplicaState.AVAILABLE, None), (2, ReplicaState.AVAILABLE, None), (3, ReplicaState.UPLOADING, NOW)]
    )
    before = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, NOW, replicas, locks)
    file = structs.replace(before, owner=2)
    assert difference(*narrowing.narrowed(before, file)) == difference(before, file) != ({}, set())


def test_beginning_a_copy_of_a_file_at_many_stores_looks_at_three():
    locks = frozenset(Lock(store, store, 1) for store in range(1, 301))
    available = tuple(Replica(store, store, ReplicaState.AVAILABLE) for store in range(1, 200))
    before = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, NOW, available, locks)
    file = structs.replace(before, replicas=(*available, Replica(300, 300, ReplicaState.COPYING)))
    assert [(len(one.locks), len(one.replicas)) for one in narrowing.narrowed(before, file)] == [(3, 2), (3, 3)]


def test_beginning_a_copy_of_a_popular_file_looks_at_a_lock_for_each_store():
    locks = frozenset(Lock(rule, 1 + rule % 4, 1) for rule in range(1000))
    available = Replica(1, 1, ReplicaState.AVAILABLE)
    before = File(1, "s", "f", 1, 1, 1, DidState.REGISTERED, NOW, (available,), locks)
    file = structs.replace(before, replicas=(available, Replica(2, 2, ReplicaState.COPYING)))
    assert [len(one.locks) for one in narrowing.narrowed(before, file)] == [4, 4]
