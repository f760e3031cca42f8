import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.model.errors import KestrelError
from kestrel.model.filters import Candidate, Filter, Matcher


def matches(wanted, **metadata):
    return bool(Matcher({1: Filter(wanted)}).matching(Candidate(1, "demo", "raw.7", "dataset", "ada", metadata)))


@pytest.mark.parametrize("value", ["None", None, ["None", "0"], "^(None|0)$"])
def test_none_stands_for_an_unset_key(value):
    assert matches({"transient": value}) and not matches({"transient": value}, transient=1)


def test_any_value_is_not_met_by_no_value():
    assert not matches({"stream": ".*"}) and matches({"stream": ".*"}, stream="")


@pytest.mark.parametrize("asked", ["True", "true", True])
@pytest.mark.parametrize("value", ["True", "true", True])
def test_true_has_two_spellings(asked, value):
    assert matches({"good": asked}, good=value) and not matches({"good": asked}, good=False)


@pytest.mark.parametrize(
    "wanted",
    [
        *({"pattern": text} for text in ("(?!x)", r"(a)\1", "a{,3}", "(", "(a{999}){999}", "[a-z]{999}" * 99)),
        {"stream": []},
        {"two words": "x"},
        {"created_after": "x"},
    ],
)
def test_a_filter_that_cannot_be_run_or_met_is_refused(wanted):
    with pytest.raises(KestrelError):
        Filter(wanted)


patterns = st.lists(st.sampled_from(["a", "b", "a$", ".*b", "(ab)+$", "", "[ab]{2}"]), min_size=1, max_size=2)
filters = st.dictionaries(st.sampled_from(["pattern", "excluded_pattern", "scope", "x", "y"]), patterns)
texts = st.text("ab", max_size=4)


@given(st.lists(filters, max_size=8), texts, texts, st.dictionaries(st.sampled_from(["x", "y"]), texts))
def test_matching_all_filters_at_once_agrees_with_trying_each(wanted, scope, name, metadata):
    known = {"pattern": name, "excluded_pattern": name, "scope": scope, **metadata}

    def met(key, values):
        return key in known and any(re.match(one, known[key]) for one in values) != (key == "excluded_pattern")

    found = Matcher(dict(enumerate(map(Filter, wanted)))).matching(Candidate(1, scope, name, "dataset", "", metadata))
    assert found == {id_ for id_, one in enumerate(wanted) if all(met(*pair) for pair in one.items())}
