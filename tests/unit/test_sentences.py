import contextlib
from datetime import timedelta

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.rules import Clause
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store

STORES = [
    Store(1, "GENEVA_DISK", "", False, {"site": "geneva", "continent": "europe", "tier": "0"}),
    Store(2, "GENEVA_TAPE", "", True, {"site": "geneva", "continent": "europe", "tier": "0"}),
    Store(3, "CHICAGO_TAPE", "", True, {"site": "chicago", "continent": "north-america", "tier": "1"}),
    Store(4, "TOKYO_DISK", "", False, {"site": "tokyo", "continent": "asia", "cloud": "geneva2", "owner": "chicago"}),
    Store(5, "SAOPAULO_DISK", "", False, {"site": "saopaulo", "continent": "south-america"}),
]
INDEX = StoreIndex(STORES)
PLACES = {"on disk": {1, 4, 5}, "on TAPE": {2, 3}, "in North America": {3}, "in Europe or in Asia": {1, 2, 4}}
PLACES |= {"outside Europe": {3, 4, 5}, "but not at São Paulo": {1, 2, 3, 4}, "with tier<1": {1, 2}}


def test_the_sentence_of_the_manual():
    text = "two copies on tape at different sites, one on disk in Asia, delete after 180 days"
    clauses = Clause(2, "type=tape", True), Clause(1, "type=disk&continent=asia")
    assert parse_sentence(text, INDEX)[:4] == (clauses, timedelta(days=180), True, None)


@pytest.mark.parametrize(
    ("text", "clauses", "days"),
    [
        ("two on tape, at different sites", [Clause(2, "type=tape", True)], None),
        ("one in the North America", [Clause(1, "continent=north-america")], None),
        ("Keep 3 replicas.", [Clause(3, "*")], None),
        ("a copy at geneva_tape for two weeks", [Clause(1, "GENEVA_TAPE")], 14),
        ("one on tape, and another anywhere, keep for 7d", [Clause(1, "type=tape"), Clause(1, "*")], 7),
    ],
)
def test_other_wordings_never_erase(text, clauses, days):
    assert parse_sentence(text, INDEX)[:4] == (tuple(clauses), days and timedelta(days=days), False, None)


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("two copies on taep", "'taep'.*Did you mean tape"),
        ("two copys on tape", "'copys'.*Did you mean copy"),
        ("one on tape, delte after 3 days", "Did you mean delete"),
        ("two copies on tape quickly", "'quickly'"),
        ("two on disk in different countries", "'countries': expected .sites., or another attribute"),
        ("one in America", "Did you mean north-america or south-america"),
        ("one in the US", "'US': expected a store"),
        ("two on disk and tape", "'tape': expected a number"),
        ("one on tape, one on disk, at different sites", "'at': expected a number"),
        ("two copies, one on tape", "add up.*one anywhere, one on tape"),
        ("type=disk", r'as in "two copies on disk".*"delete after"\.$'),
        ("one in Chicago", "could mean owner=chicago or site=chicago"),
        ("one with teir=1", "Did you mean tier"),
        ("one on tape, delete after 180", "not a duration"),
        ("one on tape, delete after 6M", "minutes or months"),
        ("one on tape, delete after 6m", "minutes or months: write 6min or 6months"),
        ("one on tape, for 1 day, delete after 2 days", "only once"),
        ("delete after 2 days", "no copies"),
        ("one on tape until 2020-01-01", "has passed"),
        ("one on tape until 2999-02-30", "not a date"),
        ("one on", "ends where"),
        ("", "ends where"),
        ("one " * 1000, "2,000 characters"),
    ],
)
def test_what_is_not_understood_is_refused(text, reason):
    with pytest.raises(InvalidObject, match=reason):
        parse_sentence(text, INDEX)


clauses = st.lists(
    st.tuples(st.integers(1, 9), st.lists(st.sampled_from(list(PLACES)), min_size=1)), min_size=1, max_size=4
)


def spelt(wishes):
    """In the wording that makes each clause stand alone."""

    def exclusions_last(places):
        return " ".join(sorted(places[:5], key=lambda place: "not" in place))

    return ", plus ".join(f"{copies} copies anywhere {exclusions_last(places)}" for copies, places in wishes)


@given(clauses)
def test_each_place_narrows_its_own_clause(wishes):
    parsed = parse_sentence(spelt(wishes), INDEX).clauses
    assert [(clause.copies, INDEX.matching(clause.expression)) for clause in parsed] == [
        (copies, set.intersection(*(PLACES[place] for place in places[:5]))) for copies, places in wishes
    ]


@given(clauses, st.integers(0, 100))
def test_an_unknown_word_is_never_ignored(wishes, position):
    words = f"{spelt(wishes)}, delete after 3 days".split()
    words.insert(position % (len(words) + 1), "maybe")
    with pytest.raises(InvalidObject):
        parse_sentence(" ".join(words), INDEX)


@given(st.lists(st.sampled_from([*PLACES, "one", "2", ",", "for", "delete", "after", "not", "or", "days"]) | st.text()))
def test_any_text_is_understood_or_refused(words):
    with contextlib.suppress(InvalidObject):
        sentence = parse_sentence(" ".join(words), INDEX)
        assert sentence.clauses and (not sentence.erases or "delete" in " ".join(words).lower())
