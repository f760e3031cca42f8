import pytest

from kestrel.decisions.reports.link_grid import Cell, groups, most_telling
from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Store

THOUSAND = [
    Store(n, f"S{n}", "", attributes={"site": f"site{n // 2}", "continent": f"c{n // 200}"}) for n in range(1000)
]


def shown(stores, within=None, most=12):
    return set(groups(stores, within, most).values())


def test_the_finest_level_that_fits_is_chosen():
    assert shown(THOUSAND[:3]) == {"store:S0", "store:S1", "store:S2"}
    assert shown(THOUSAND[:20]) == {f"site:site{n}" for n in range(10)}
    assert shown(THOUSAND) == {f"continent:c{n}" for n in range(5)}


def test_zooming_always_gets_further():
    assert shown(THOUSAND, "continent:c1") == {f"site:site{n}" for n in range(100, 200)}
    assert shown(THOUSAND, "site:site7") == {"store:S14", "store:S15"}
    assert shown(THOUSAND, "store:S14") == {"store:S14"}
    assert len(shown([Store(n, f"S{n}", "", attributes={"site": "one"}) for n in range(50)])) == 50


def test_an_unknown_level_is_refused():
    with pytest.raises(InvalidObject, match="not a group of stores"):
        groups(THOUSAND, "planet:earth", 12)


def test_a_failing_row_is_kept_before_a_busy_one():
    cells = [Cell("quiet", "x", 1, 1, 0), Cell("failing", "x", 0, 0, 3), Cell("busy", "x", 900, 1, 0)]
    assert most_telling(cells, lambda cell: cell.source, 1) == ["failing"]
    assert most_telling(cells, lambda cell: cell.source, 2) == ["busy", "failing"]
