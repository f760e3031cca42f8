"""An answer says where a setting makes it other than was asked for, or than is usual."""

import time
from urllib.parse import parse_qs, urlsplit
from uuid import uuid4

import jwt
import pytest
import requests

CLUSTER = {"grid": '[stores.A]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}
HOUR = 3600


@pytest.fixture
def name(cluster, tmp_path):
    """Of a file, whose dataset has that name with .d."""
    (tmp_path / (name := uuid4().hex)).write_bytes(b"data")
    cluster.client.upload(tmp_path, to="A", dataset=f"demo:{name}.d")
    return name


def life_of(url):
    [[token]] = parse_qs(urlsplit(url).query).values()
    return jwt.decode(token.split()[-1], options={"verify_signature": False})["exp"] - time.time()


@pytest.mark.parametrize(("asked", "given"), [(HOUR, HOUR), (24 * HOUR, 6 * HOUR)])
def test_signed_urls_come_with_the_lifetime_that_they_have(cluster, name, asked, given):
    token = cluster.client.post("/v1/tokens", {"accounts": ["root"]})["tokens"]["root"]
    how = {"headers": {"X-Rucio-Auth-Token": token}, "verify": cluster.ca_file, "timeout": 60}
    for did in name, f"{name}.d":
        question = {"dids": [{"scope": "demo", "name": did}], "signature_lifetime": asked}
        [file] = cluster.client.post("/replicas/list", question)
        [url] = file["pfns"]
        assert file["signature_lifetime"] == given == pytest.approx(life_of(url), abs=300)
    signed = requests.get(f"{cluster.url}/credentials/signurl", {"rse": "A", "url": url, "lifetime": asked}, **how)
    assert int(signed.headers["X-Kestrel-Lifetime"]) == given == pytest.approx(life_of(signed.text), abs=300)
    how["headers"]["Accept"] = "application/metalink4+xml"
    metalink = requests.post(f"{cluster.url}/replicas/list", json=question, **how).text
    assert f"<signature_lifetime>{given}</signature_lifetime>" in metalink


def test_no_last_copy_is_promised_where_scratch_space_may_take_it(cluster, name):
    did = f"demo:{name}.d"
    [rule] = [one.id for one in cluster.client.rules(did)]
    previews = ("rule", "remove", rule), ("rule", "add", f"demo:{name}", "one copy at A for 1 day")
    for mark, words in ("scope:demo=14d", "scratch space (scope:demo=14d)"), ("", "last copy of each file stays."):
        cluster.cli("settings", "set", f"erasure.scratch={mark}")
        for preview in previews:
            assert words in " ".join(cluster.cli(*preview, "--dry-run").stdout.split())
        notes = cluster.client.put(f"/v1/rules/{rule}", {"lifetime": "5s", "dry_run": True})["notes"]
        assert any("scratch space" in note for note in notes) == bool(mark)
    assert rule in [one.id for one in cluster.client.rules(did)]


def test_each_command_names_the_order_that_will_take_a_file(cluster, name):
    file, own, other = (f"demo:{name}{end}" for end in ("", ".d", ".try"))
    cluster.cli("dataset", "create", other)
    cluster.cli("dataset", "lifetime", other, "1d")
    assert "erased" not in cluster.cli("dataset", "attach", other, file).stdout
    assert f"{file} goes with {other}" in cluster.cli("dataset", "detach", own, file).stdout
    cluster.cli("erase", other, "--undo")
    cluster.cli("erase", file, "--yes")
    assert file in cluster.cli("erase", "--list", other).stdout
    assert "Some of its data is to be erased" in cluster.cli("dataset", "show", other).stdout
    undone = cluster.cli("erase", other, "--undo", check=False)
    assert undone.returncode == 1 and f"kestrel erase {file} --undo" in undone.stdout
