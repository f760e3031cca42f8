"""A value that no store has is not taken for a slip where there is reason to think that it is meant."""

import pytest

from kestrel.model.errors import InvalidRSEExpression
from kestrel.model.grid import Grid
from kestrel.model.stores import Store


def store(id_, **attributes):
    return Store(id_, f"S{id_}", "", attributes=attributes)


INDEX = Grid(
    [store(1, pool="diskA", cloud="DE", qos="gold"), store(2, pool="diskB", cloud="FR")], former=[store(3, qos="cold")]
).index


@pytest.mark.parametrize(
    ("expression", "ids"),
    [
        pytest.param(r"*\qos=cold", {1, 2}, id="a removed store had it"),
        pytest.param("cloud=DE|cloud=de", {1}, id="both spellings are given"),
        pytest.param(r"*\pool=diskC", {1, 2}, id="the next of a series"),
    ],
)
def test_it_is_meant(expression, ids):
    assert INDEX.spelled(expression) == ids


@pytest.mark.parametrize("expression", [r"*\qos=gols", r"*\cloud=de", r"*\pool=diska", r"*\pool=dsikA"])
def test_it_is_a_slip(expression):
    with pytest.raises(InvalidRSEExpression, match="Did you mean"):
        INDEX.spelled(expression)
