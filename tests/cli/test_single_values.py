"""One value, where many may be given."""

CLUSTER = {"grid": '[stores.A]\nsite = "x"\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }'}


def test_a_string_is_one_path_pattern_or_name(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for path in ("a/private", "b/secret", "ab/wanted", "ab/x.log"):
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text(path)
    client = cluster.client
    client.upload("ab", to="A", dataset="demo:first", exclude="*.log")
    client.create_dataset("demo:second")
    client.attach("demo:second", "demo:wanted")
    assert [file.did for did in ("demo:first", "demo:second") for file in client.files(did)] == ["demo:wanted"] * 2


def test_a_stores_site_can_be_changed_and_removed_as_an_attribute(cluster):
    assert cluster.json("store", "set", "A", "--attribute", "site=y")["attributes"]["site"] == "y"
    assert "site" not in cluster.json("store", "set", "A", "--attribute", "site=")["attributes"]
