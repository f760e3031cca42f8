from dataclasses import replace

import pytest

from kestrel.decisions.stores.read_scopes import ROOM, ReadScopes
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.names import new_path, sealed
from kestrel.model.stores import Store

SHARED = Store(1, "A", "https://localhost/data/")
EXCLUSIVE = replace(SHARED, exclusive=True)


def opened(store, paths):
    scopes = ReadScopes(store, "")
    for path in paths:
        scopes.add(path, 1, 2)
    assert all(any(f"{path}/".startswith(f"{one}/") for one in scopes.paths) for path in paths)
    assert len(" ".join(f"storage.read:/{one}" for one in scopes.paths)) <= ROOM
    return scopes.paths


def ours(ids):
    return [new_path("s", f"file{id_}.root", id_, sealed(7, 1, 2)) for id_ in ids]


def test_few_files_are_named_and_many_by_the_deepest_folders_that_fit():
    assert opened(SHARED, few := [*ours(range(20)), "site/x"]) == set(few)
    assert opened(SHARED, ours(range(5000))) == {"s/0", "s/1"}
    assert opened(EXCLUSIVE, ours(range(0, 10**7, 4096))) == {"s"}
    assert opened(EXCLUSIVE, [f"site/run/{n}" for n in range(500)]) == {"site/run"}


@pytest.mark.parametrize(
    ("store", "paths"),
    [
        (SHARED, [f"site/run/{n}" for n in range(500)]),
        (SHARED, [*ours(range(500)), "site/run/1"]),
        (SHARED, [f"userlogs/v1.2/job.{n}-1799609386123456" for n in range(500)]),
        (SHARED, ours(range(0, 10**7, 4096))),
        (EXCLUSIVE, [f"file{n}" for n in range(500)]),
    ],
)
def test_no_folder_is_opened_that_may_hold_others_data_and_never_the_root(store, paths):
    with pytest.raises(UnsupportedOperation, match="too many"):
        opened(store, paths)
