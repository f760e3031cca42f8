from kestrel.cli.commands.store import _scrubbing
from kestrel.decisions.stores.scrubbing import rounds
from kestrel.model.grid import Grid
from kestrel.model.stores import Store


def shown(files, size, settings=None, **fields):
    found = rounds(Grid(settings=settings), Store(1, "A", "https://a/", **fields), files, size)
    return _scrubbing({"checked_in_days": found.checking, "read_in_days": found.reading})


def test_a_stores_round_is_set_by_whichever_budget_binds():
    assert shown(1000, 10**9) == "each file is checked every 30 days, and read every 30 days"
    assert shown(80_000_000, 25 * 10**15) == "each file is checked every 160 days, and read every 68 years"
    assert shown(80_000_000, 10**9) == "each file is checked every 160 days, and read every 160 days"
    assert shown(1000, 10**9, tape=True) == "each file is checked every 30 days, and never read"
    assert shown(1000, 10**9, {"scrub.every": "never"}) == shown(1000, 10**9, can_read=False) == "never"
