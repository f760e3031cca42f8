import contextlib
import operator

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.model.errors import InvalidRSEExpression
from tests.unit.test_sentences import INDEX

TERMS = {"*": {1, 2, 3, 4, 5}, "TOKYO_DISK": {4}, "rse_type=TAPE": {2, 3}, "site=geneva": {1, 2}, "tier>0": {3}}
TERMS |= {"tier<2": {1, 2, 3}, "istape=False": {1, 4, 5}, "site=Geneva": set()}
OPERATORS = {"|": operator.or_, "&": operator.and_, "\\": operator.sub}


def joined(left, sign, right):
    """Only the right side needs brackets, since there is no precedence."""
    text = right[0] if right[0] in TERMS else f"({right[0]})"
    return left[0] + sign + text, OPERATORS[sign](left[1], right[1])


expressions = st.recursive(
    st.sampled_from(list(TERMS.items())),
    lambda inner: st.builds(joined, inner, st.sampled_from(list(OPERATORS)), inner),
    max_leaves=20,
)


@given(expressions)
def test_an_expression_is_evaluated_from_left_to_right(case):
    assert INDEX.matching(case[0]) == case[1]


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("*\\contnent=asia", "Did you mean continent"),
        ("*\\TOKIO_DISK", "Did you mean TOKYO_DISK"),
        ("continent=asai", "Did you mean asia"),
        ("type=tape&continent=asia", "No store matches"),
        ("(type=tape", "not closed"),
        ("type=tape|", "it ends"),
        ("tier>high", "compares numbers"),
        *(
            (text, "write type=disk")
            for text in ("type = disk", "type =disk", "type==disk", 'type="disk"', "type:disk")
        ),
        ("continent= asia|LYON_DISK", "write continent=asia"),
        ("type!=tape", r"write \*\\type=tape"),
        ("type", r"disk or tape\.$"),
        ("(" * 40 + "*" + ")" * 40, "may nest"),
    ],
)
def test_a_typo_is_refused(text, reason):
    with pytest.raises(InvalidRSEExpression, match=reason):
        INDEX.checked(text)


@given(st.lists(st.sampled_from([*TERMS, *OPERATORS, "(", ")", "="]) | st.text(max_size=3)))
def test_any_text_matches_some_stores_or_is_refused(parts):
    with contextlib.suppress(InvalidRSEExpression):
        assert set() < INDEX.checked("".join(parts)) <= INDEX.everything
