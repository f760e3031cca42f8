from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.quota.inheritance import joined
from kestrel.model.expressions import StoreIndex
from kestrel.model.stores import Store

INDEX = StoreIndex([Store(n, name, "") for n, name in enumerate("ABC")])
LIMITS = st.dictionaries(st.sampled_from(["A", "B", "C", "A|B", "B|C", "*"]), st.none() | st.integers(0, 9))
CHARGES = st.lists(st.integers(0, 2), max_size=40)


def fits(limits, charges):
    covered = all(any(store in INDEX.matching(expression) for expression in limits) for store in charges)
    return covered and all(
        size is None or sum(store in INDEX.matching(expression) for store in charges) <= size
        for expression, size in limits.items()
    )


def as_many_as_fit(limits, wanted):
    charges = []
    for store in wanted:
        if fits(limits, [*charges, store]):
            charges.append(store)
    return charges


@given(LIMITS, CHARGES, LIMITS, CHARGES)
def test_what_fitted_two_accounts_fits_their_joined_limits(first, wanted_by_first, second, wanted_by_second):
    both = as_many_as_fit(first, wanted_by_first) + as_many_as_fit(second, wanted_by_second)
    assert fits(joined(first, second, INDEX), both)


def test_limits_on_separate_stores_stay_as_they_are():
    assert joined({"A": 5, "B": 1}, {"B": 2, "C": None}, INDEX) == {"A": 5, "B": 3, "C": None}
