from itertools import takewhile

from kestrel.decisions.stores.read_scopes import ROOM, ReadScopes
from kestrel.model.names import new_path


def test_files_that_do_not_fit_are_refused_and_no_folder_is_opened():
    scopes, paths = ReadScopes("data/"), [new_path("s", f"file{id_}.root", id_, 7) for id_ in range(500)]
    taken = list(takewhile(scopes.add, paths))
    assert 20 < len(taken) < 500 and scopes.paths == taken
    assert len(" ".join(f"storage.read:/data/{one}" for one in scopes.paths)) <= ROOM


def test_a_path_that_fills_a_token_gets_one_of_its_own():
    scopes = ReadScopes("")
    assert scopes.add("x" * ROOM) and not scopes.add("y")
