import pytest

from kestrel.decisions.files.lock_states import LockView, of_files

RULE, STORE = 7, 1


def lock(file, store=STORE, *, met=False, lost=False, failing=False):
    return LockView(RULE, file, store, met, lost, failing)


@pytest.mark.parametrize(
    ("second", "state"),
    [
        ([lock(2, met=True), lock(2, store=5, failing=True)], "OK"),
        ([lock(2, store=5, met=True)], "OK"),
        ([], "REPLICATING"),
        ([lock(2)], "REPLICATING"),
        ([lock(2, failing=True)], "STUCK"),
        ([lock(2, lost=True)], "STUCK"),
        ([lock(2, store=-1)], "STUCK"),
    ],
)
def test_files_at_a_store_have_the_state_of_the_worst(second, state):
    assert of_files([1, 2], [lock(1, met=True), *second], [(RULE, STORE)]) == {(RULE, STORE): state}
