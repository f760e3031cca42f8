import pytest

from kestrel.decisions.stores.read_scopes import ROOM, ReadScopes
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.names import new_path


def test_files_that_do_not_fit_are_refused_and_no_folder_is_opened():
    scopes, paths = ReadScopes("data/"), [new_path("s", f"file{id_}.root", id_, 7) for id_ in range(500)]
    with pytest.raises(UnsupportedOperation, match="too many"):
        list(map(scopes.add, paths[:20] + paths))
    assert len(scopes.paths) > 20 and scopes.paths == set(paths[: len(scopes.paths)])
    assert len(" ".join(f"storage.read:/data/{one}" for one in scopes.paths)) <= ROOM
