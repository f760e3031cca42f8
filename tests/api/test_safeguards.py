"""What a restore records is Kestrel's alone to change."""

import pytest

MOMENT = "2020-01-01T00:00:00Z"
OWN = {
    "deletion.resume_after": MOMENT,
    "deletion.restored_at": MOMENT,
    "deletion.taken_over_at": MOMENT,
    "deletion.doubt": "behind",
}


@pytest.mark.parametrize("key", OWN)
def test_no_administrator_and_no_grid_file_sets_a_safeguard(root, key):
    before = root.ok("GET", "/v1/settings")
    refusal = root("PUT", "/v1/settings", {key: OWN[key]})
    assert (refusal.status_code, "Only Kestrel sets" in refusal.text) == (400, True)
    root.ok("POST", "/v1/apply", {"grid": f'[settings]\n"{key}" = "{OWN[key]}"'})
    assert root.ok("GET", "/v1/settings") == before
