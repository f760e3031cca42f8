"""A restored catalogue is never more willing to end something than the one that it replaced."""

from datetime import UTC, datetime, timedelta
from uuid import UUID

from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.deletion.ending import Cause, Cover, Parent, Subject, Tenure
from kestrel.decisions.nodes.reprieving import Threat, Threatened, still_stands, was_saved
from kestrel.model.files import DidKind

NOW = datetime(2030, 1, 1, tzinfo=UTC)
OWNER, OTHER, ID = 1, 2, 100
DATASETS = st.frozensets(st.integers(1, 4))
BEGUN = Threat(Cause.ERASE, OWNER, None)


def subject(datasets=(), rules=(), kind=DidKind.FILE, owner=OWNER, account=OWNER):
    parents = tuple(Parent(id_, f"t:set{id_}", DidKind.DATASET, frozenset({OWNER})) for id_ in datasets)
    covers = tuple(Cover(id_, UUID(int=id_), ID, "t:it", account, str(account)) for id_ in rules)
    return Subject(ID, "t:it", kind, frozenset({Tenure(owner)}), covers, parents)


@given(older=DATASETS, newer=DATASETS, threatened=DATASETS, erased=DATASETS, new_rule=st.booleans())
def test_no_erasure_of_datasets_takes_a_file_that_the_replaced_catalogue_would_keep(
    older, newer, threatened, erased, new_rule
):
    erased &= threatened & older
    threats = [(dataset, BEGUN) for dataset in threatened & older]
    saved = was_saved(subject(older), subject(newer, [1] * new_rule), threats)
    goes_when_restored = older and older <= erased and not saved
    would_have_gone = newer and newer <= erased and not new_rule
    assert would_have_gone or not goes_when_restored


@given(datasets=DATASETS.filter(bool), threatened=DATASETS)
def test_a_file_that_nobody_touched_or_that_has_ended_is_not_kept(datasets, threatened):
    threats = [(dataset, BEGUN) for dataset in threatened & datasets]
    assert not was_saved(subject(datasets), subject(datasets), threats)
    assert not was_saved(subject(datasets), None, threats)


def test_a_file_of_another_account_needs_no_keeping():
    assert not was_saved(subject([1], owner=OTHER), subject(owner=OTHER), [(1, BEGUN)])


@given(days=st.integers(-3, 3), was_locked=st.booleans(), is_locked=st.booleans())
def test_a_date_stands_only_if_it_was_not_put_off(days, was_locked, is_locked):
    dataset = subject(rules=[1], kind=DidKind.DATASET)
    threat = Threat(Cause.DELETE_AFTER, OWNER, NOW, UUID(int=1), was_locked)
    later = threat._replace(begins=NOW + timedelta(days=days), locked=is_locked)
    assert still_stands(threat, dataset, Threatened(dataset, (later,))) == (days <= 0 and is_locked <= was_locked)
    assert not still_stands(threat, dataset, Threatened(dataset, ()))
    assert still_stands(threat, dataset, None)


def test_an_erasure_falls_to_a_newer_rule_that_it_would_wait_for_and_to_a_new_owner():
    scheduled, bare = Threat(Cause.LIFETIME, OWNER, NOW), subject(kind=DidKind.DATASET)

    def stands(threat, **changes):
        return still_stands(threat, bare, Threatened(subject(kind=DidKind.DATASET, **changes), (threat,)))

    assert stands(scheduled) and stands(BEGUN)
    assert stands(scheduled, rules=[1])  # It will end its owner's rules when it begins.
    assert not stands(BEGUN, rules=[1])
    assert not stands(scheduled, rules=[1], account=OTHER)
    assert not stands(scheduled, owner=OTHER)
