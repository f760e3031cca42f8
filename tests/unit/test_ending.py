"""The one decision before every end of a file, condition by condition."""

from datetime import UTC, datetime
from uuid import uuid4

import pytest

from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Cover, Giver, Order, Parent, Subject, Tenure
from kestrel.model.files import DidKind, DidState, File, Replica, ReplicaState

ME, YOU, ADMIN = 1, 2, 3
NOW = datetime(2027, 1, 1, tzinfo=UTC)
ERASURES = (Cause.ERASE, Cause.LIFETIME, Cause.DELETE_AFTER, Cause.HELD)
MINE = Subject(7, "t:f", DidKind.FILE, frozenset({Tenure(ME)}))


def rule(account=ME, **marks):
    return {"rules": (Cover(1, uuid4(), 7, "t:f", account, "someone", **marks),)}


def dataset(owner=ME, monotonic=False):
    return {"parents": (Parent(8, "t:set", DidKind.DATASET, frozenset({owner}), monotonic),)}


def file_with(state, registration=DidState.REGISTERED):
    return File(7, "t", "f", 1, 1, ME, registration, NOW, (Replica(1, 1, state),))


def ends(subject, cause, giver=None):
    order = Order(cause, ME, giver or Giver(ME))
    if cause is Cause.WRITE_OFF:
        return ending.judge(subject._replace(file=file_with(ReplicaState.BAD)), order).clear
    file = file_with(ReplicaState.AVAILABLE)
    ended = ending.end(file, subject, order)
    assert ended == (file.state is DidState.ERASED)
    return ended


@pytest.mark.parametrize(
    ("facts", "erased", "with_its_dataset", "written_off"),
    [
        ({}, True, True, True),
        (rule(draining=True), True, True, True),
        (dataset(), True, False, True),
        (rule(), False, False, True),
        (rule(locked=True), False, False, False),
        (rule(YOU), False, False, False),
        (dataset(YOU), False, False, False),
        (dataset(monotonic=True), False, False, False),
    ],
)
def test_what_keeps_a_file(facts, erased, with_its_dataset, written_off):
    subject, admin = MINE._replace(**facts), Giver(ADMIN, admin=True)
    for giver in (Giver(ME), admin):
        assert [ends(subject, cause, giver) for cause in ERASURES] == [erased] * len(ERASURES)
        assert ends(subject, Cause.WITH_DATASET, giver) == with_its_dataset
    assert ends(subject, Cause.WRITE_OFF) == written_off
    assert ends(subject, Cause.WRITE_OFF, admin)


@pytest.mark.parametrize("cause", [*ERASURES, Cause.WITH_DATASET, Cause.WRITE_OFF])
def test_no_order_outlives_the_right_to_give_it(cause):
    assert not ends(MINE, cause, Giver(ME, active=False))
    assert not ends(MINE, cause, Giver(ADMIN, admin=False))
    assert not ends(MINE._replace(tenures=frozenset({Tenure(YOU)})), cause, Giver(ADMIN, admin=True))


@pytest.mark.parametrize("giver", [Giver(ME), Giver(ADMIN, admin=True)])
@pytest.mark.parametrize(("since", "counts"), [([4], True), ([6], False), ([4, 6], True), ([6, 7], False)])
def test_only_an_ownership_that_is_older_than_the_order_counts(giver, since, counts):
    subject = MINE._replace(tenures=frozenset(Tenure(ME, serial) for serial in since))
    assert ending.judge(subject, Order(Cause.ERASE, ME, giver, serial=5)).clear == counts


@pytest.mark.parametrize("state", list(ReplicaState))
def test_only_a_file_that_never_arrived_and_cannot_is_given_up(state):
    hopeful = state in (ReplicaState.UPLOADING, ReplicaState.ARCHIVING)
    assert ending.abandon_if_hopeless(file_with(state, DidState.PROVISIONAL)) != hopeful
    assert not ending.abandon_if_hopeless(file_with(state))


def test_a_file_is_doomed_only_if_every_dataset_that_has_it_would_take_it():
    order, member = Order(Cause.ERASE, ME, Giver(ME)), MINE._replace(**dataset())
    assert ending.is_doomed(member, {8: order}) and ending.is_doomed(member, {7: order})
    assert ending.is_doomed(MINE, {}, emptying=order)
    assert not ending.is_doomed(member, {9: order})  # A container above.
    assert not ending.is_doomed(member, {8: Order(Cause.ERASE, YOU, Giver(YOU))})
    assert not ending.is_doomed(member._replace(**rule()), {8: order})
