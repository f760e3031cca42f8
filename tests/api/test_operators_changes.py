"""An operator's change stays as it was made, and is made whole."""

import secrets

import pytest

from tests.support.cluster import Cluster

ADDRESS = {"scheme": "https", "hostname": "127.0.0.1", "port": 1}


def apply(root, grid):
    return root("POST", "/v1/apply", {"grid": grid})


def retire(root, account):
    return root.ok("POST", f"/v1/accounts/{account}/retire", {"heir": "root"})


@pytest.mark.parametrize("while_it_has_one", [True, False])
def test_a_new_address_does_not_switch_on_what_an_operator_has_switched_off(root, while_it_has_one):
    store = f"/rses/{while_it_has_one}"
    protocol = f"{store}/protocols/https", ADDRESS | {"prefix": store}
    root.ok("POST", store)
    if while_it_has_one:
        root.ok("POST", *protocol)
    root.ok("PUT", store, {"availability_delete": False})
    if while_it_has_one:
        root.ok("DELETE", protocol[0])
    root.ok("POST", *protocol)
    shown = root.ok("GET", store)
    assert (shown["availability_write"], shown["availability_delete"]) == (True, False)


def test_a_grid_file_with_a_stand_ins_table_can_be_applied_again(root):
    assert apply(root, '[stores.STANDIN]\nurl = "https://127.0.0.1:1/standin"').ok
    assert apply(root, '[stores.STANDIN]\nstandin = { delay = "1s" }').ok


def test_someone_whose_two_accounts_are_retired_leaves_their_groups(root):
    accounts = {"mei": "user", "mei-test": "user", "ops": "group"}
    assert apply(root, "".join(f'[accounts.{n}]\nkind = "{k}"\nmembers = ["m.li"]\n' for n, k in accounts.items())).ok
    retire(root, "mei")
    retire(root, "mei-test")
    assert root.ok("GET", "/accounts/ops/identities") == []
    assert "has been retired" in apply(root, '[accounts.workshop]\nmembers = ["m.li"]').text


def test_a_limit_that_names_a_removed_store_does_not_stop_a_retirement(root):
    stores = "".join(f'[stores.{name}]\nurl = "https://127.0.0.1:1/{name}"\n' for name in "AB")
    assert apply(root, stores + '[accounts.leaver]\nscopes = ["left"]\nquotas = { "A|B" = "1GB" }').ok
    root.ok("DELETE", "/rses/B")
    assert {"kind": "scope", "count": 1, "detail": "left"} in retire(root, "leaver")


def test_a_late_try_does_not_remove_a_store_that_was_added_again(root):
    grid, call = '[stores.AGAIN]\nurl = "https://127.0.0.1:1/again"', "0" * 32
    statuses = []
    for number in (1, 0):
        assert apply(root, grid).ok
        statuses.append(root("DELETE", "/rses/AGAIN", headers={"X-Kestrel-Try": f"{call}/{number}"}).status_code)
    assert statuses == [200, 409] and root.ok("GET", "/rses/AGAIN")["availability_write"]


def twice(root, method, path, body, between):
    """A call whose first answer is lost, and which is repeated after someone else's change."""
    call, answers = secrets.token_hex(16), []
    for number in (0, 1):
        answers.append(root(method, path, body, headers={"X-Kestrel-Try": f"{call}/{number}"}).json())
        if not number:
            between()
    if Cluster.cells > 1 and "quiet_at" in answers[0]:  # A cell may have heard of the pause only since.
        assert answers[0]["quiet_at"] <= answers[1]["quiet_at"]
    else:
        assert answers[0] == answers[1]


def test_a_repeated_apply_gives_no_right_back(root):
    grid = {"grid": "[accounts.omar]\nadmin = true"}
    twice(root, "POST", "/v1/apply", grid, lambda: root.ok("DELETE", "/accounts/omar/attr/admin"))
    assert not root.ok("GET", "/accounts/omar")["admin"]


def test_a_repeat_brings_back_no_downtime_or_pause(root):
    assert apply(root, '[stores.DOWN]\nurl = "https://127.0.0.1:1/down"').ok
    twice(root, "PUT", path := "/v1/stores/DOWN/downtime", {}, lambda: root.ok("DELETE", path))
    assert root.ok("GET", path)["start"] is None
    twice(root, "POST", "/v1/deletion/pause", {}, lambda: root.ok("POST", "/v1/deletion/resume"))
    assert not root.ok("GET", "/v1/deletion")["paused"]
