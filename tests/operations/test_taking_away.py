"""Limits and metadata that are removed again."""


def test_a_drain_says_why_a_rule_cannot_be_taken_along_until_its_owner_has_quota(site, upload):
    site.cli("quota", "set", "mei", "PINNED", "1MB")
    with site.client_as("mei", "a long enough password") as mei:
        data = upload("PINNED", client=mei, scope="mei")
    site.cli("quota", "remove", "mei", "NEAR")
    assert "has no limit" in site.cli("quota", "remove", "mei", "NEAR", check=False).stderr

    site.cli("store", "drain", "PINNED", "--to", "NEAR", "--move-rules")
    site.wait_until(lambda: "no quota there" in str(site.client.get("/v1/stores/PINNED/drain")["groups"]))
    assert data.stores() == {"PINNED"}
    site.cli("quota", "set", "mei", "NEAR", "1MB")
    site.wait_until(lambda: data.stores() == {"NEAR"})


def test_a_key_that_is_unset_is_no_longer_found(site, upload):
    data = upload("HOME")
    site.cli("metadata", "set", data.did, "stream=muon", "energy=13")
    assert data.did in site.cli("search", "demo:*", "stream=muon").stdout
    site.cli("metadata", "unset", data.did, "stream")
    assert data.did not in site.cli("search", "demo:*", "stream=muon").stdout
    assert data.did in site.cli("search", "demo:*", "energy=13").stdout
    assert "no metadata key" in site.cli("metadata", "unset", data.did, "stream", check=False).stderr
