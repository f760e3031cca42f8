"""Files that already lie at a store are registered only once they are checked, and are never harmed."""

import hashlib
import json
import zlib
from datetime import UTC, datetime

import pytest

from kestrel.client import Client
from kestrel.client.manifest import Entry, read_manifest
from kestrel.model.errors import InvalidObject, KestrelError, ServiceUnavailable
from kestrel.model.names import replica_path, sealed

CLUSTER = {"settings": {"audit.grace": "1s", "audit.every": "never"}}
CLEAN = "did,path,bytes,adler32\ndemo:a,x/a.root,5,062c0215\ndemo:b/c,x/b c.root,0,00000001\n"


def plant(cluster, store, path, data):
    (file := cluster.store_root(store) / path).parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(data)
    return f"{path},{len(data)},{zlib.adler32(data):x}"


def register(cluster, folder, store, rows, *options):
    (folder / "manifest.csv").write_text("\n".join(["name,path,bytes,adler32", *rows]))
    done = cluster.cli("register", folder / "manifest.csv", "--at", store, *options, "--json", check=False)
    result = json.loads(done.stdout)
    assert bool(done.returncode) == bool(result["failed"])
    return result


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n\r\n"),
        CLEAN.replace(",", "\t"),
        "Our files\n\n" + CLEAN.replace(",", " ; ").replace("did", "DID").replace("062c", "62C") + ";;;\n",
        'Size,Adler-32,Note,Name,URL\n5,062c0215,"a, b",a,https://se/data/x/a.root\n0,1,,b/c,"./x/b c.root"',
    ],
)
def test_a_manifest_as_people_save_it_says_the_same(tmp_path, text):
    (tmp_path / "m").write_bytes(text.encode())
    assert list(read_manifest(tmp_path / "m", "demo", ["https://se/data/"])) == [
        Entry("demo:a", "x/a.root", 5, "062c0215"),
        Entry("demo:b/c", "x/b c.root", 0, "00000001"),
    ]


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (CLEAN.encode("utf-16"), "UTF-8"),
        (CLEAN.partition("\n")[2].encode(), "no heading"),
        (CLEAN.replace(",5,", ",1,234,").encode(), "Line 2 .* 5 values"),
        (CLEAN.replace(",5,", ",1.234,").encode(), "Line 2 .* not a number of bytes"),
        (CLEAN[:-10].encode(), "Line 3 .* no adler32"),
    ],
)
def test_a_manifest_that_is_unclear_is_refused_with_its_cause(tmp_path, data, cause):
    (tmp_path / "m").write_bytes(data)
    with pytest.raises(InvalidObject, match=cause):
        list(read_manifest(tmp_path / "m", "demo"))


def test_only_what_the_store_confirms_is_listed_and_the_rest_is_left_alone(cluster, tmp_path):
    good = [f"old{n},{plant(cluster, 'LYON_DISK', f'legacy/run 1/{n}.root', b'x' * n)}" for n in range(3)]
    wrong = "wrong," + plant(cluster, "LYON_DISK", "legacy/wrong", b"hello").replace(",5,", ",6,")
    bad = [wrong, "absent,legacy/absent,1,1", "escaped,../x,1,1", good[1].replace("old1", "twin"), "folder,legacy,0,1"]
    for new in (3, 0):
        result = register(cluster, tmp_path, "LYON_DISK", good + bad, "--dataset", "demo:old")
        assert (result["registered"], result["skipped"], len(result["failed"])) == (new, 3 - new, len(bad))
    assert (
        cluster.sql("SELECT name FROM dids WHERE kind = 'file' AND name NOT LIKE 'old%' AND state <> 'registered'")
        == []
    )
    rule = cluster.client.add_rule("demo:old", where="TOKYO_DISK")
    cluster.cli("rule", "wait", rule.id)
    cluster.cli("download", "demo:old", "--to", tmp_path / "out", "--where", "LYON_DISK")
    assert sorted(path.read_bytes() for path in (tmp_path / "out").rglob("old*")) == [b"", b"x", b"xx"]
    assert len(cluster.store_files("LYON_DISK")) == 4
    assert not [event for event in cluster.store_log("LYON_DISK") if event.path.startswith("legacy")]
    cluster.check()


def test_a_path_whose_replica_was_deleted_is_never_registered_again(cluster, tmp_path):
    row = "demo:spare," + plant(cluster, "MUMBAI_DISK", "spare", b"spare")
    assert register(cluster, tmp_path, "MUMBAI_DISK", [row])["registered"] == 1
    cluster.cli("rule", "add", "demo:spare", "--copies", 1, "--where", "GENEVA_DISK", "--wait")
    cluster.client.post("/replicas/tombstone", {"replicas": [{"scope": "demo", "name": "spare", "rse": "MUMBAI_DISK"}]})
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM replicas WHERE path = 'spare'"))
    plant(cluster, "MUMBAI_DISK", "spare", b"spare")
    assert "handed to deletion" in str(register(cluster, tmp_path, "MUMBAI_DISK", [row])["failed"])


def test_a_registration_stays_within_its_accounts_quota(cluster, tmp_path):
    cluster.client.post("/v1/apply", {"grid": '[accounts.tight]\nscopes = ["tight"]\nquotas = { "*" = "25B" }'})
    rows = [f"t{n},{plant(cluster, 'TOKYO_DISK', f'tight/{n}', bytes([n]) * 10)}" for n in range(3)]
    result = register(cluster, tmp_path, "TOKYO_DISK", rows, "--dataset", "tight:set", "--account", "tight")
    assert result["registered"] == 2 and "Not enough quota" in result["failed"]["tight:t2 at tight/2"]
    cluster.cli("quota", "set", "tight", "*", "30B")
    assert not register(cluster, tmp_path, "TOKYO_DISK", rows, "--dataset", "tight:set", "--account", "tight")["failed"]


def test_what_is_said_to_be_left_of_a_quota_is_what_a_rule_can_have(cluster, tmp_path):
    cluster.client.post("/v1/apply", {"grid": '[accounts.holder]\nscopes = ["holder"]\nquotas = { "*" = "100B" }'})
    for name, size in {"big": 70, "small": 10}.items():
        row = f"{name}.0,{plant(cluster, 'TOKYO_DISK', f'holder/{name}', bytes(size))}"
        register(
            cluster, tmp_path, "TOKYO_DISK", [row], "--dataset", f"holder:{name}", "--account", "holder", "--no-rule"
        )
    assert cluster.cli("quota", "list", "holder").stdout.split()[-2:] == ["20", "B"]
    assert next(cluster.client.stream("GET", "/accounts/holder/usage/global"))["bytes_remaining"] == 20
    tried = cluster.client.add_rule("holder:small", where="*", copies=2, account="holder", dry_run=True)
    assert tried.quota_left == {"*": 10}


def test_rucios_call_registers_a_file_by_its_url(cluster):
    plant(cluster, "CHICAGO_DISK", "demo/b1/90/by-url", b"a")
    url = next(store["url"] for store in cluster.client.get("/v1/stores") if store["name"] == "CHICAGO_DISK")
    file = {"scope": "demo", "name": "by-url", "bytes": 1, "adler32": "00620062", "pfn": f"{url}demo/b1/90/by-url"}
    cluster.client.post("/replicas", {"rse": "CHICAGO_DISK", "files": [file]})
    assert next(cluster.client.replicas("demo:by-url")).states == {"CHICAGO_DISK": "AVAILABLE"}
    assert cluster.client.post("/replicas/suspicious", {"pfns": [file["pfn"]]}) == {}


def test_a_file_that_the_catalogue_has_forgotten_is_found_and_registered_again(cluster, tmp_path):
    data = b"written after the backup"
    path = replica_path("demo", "run9/late.root", 42, sealed(1 << 60, len(data), zlib.adler32(data)))
    plant(cluster, "SAOPAULO_DISK", path, data)
    (tmp_path / "dump").write_text(path)
    cluster.cli("audit", "submit", "SAOPAULO_DISK", tmp_path / "dump", "--taken-at", datetime.now(UTC).isoformat())
    cluster.wait_until(lambda: cluster.client.get("/v1/audit", store="SAOPAULO_DISK")[0]["dark"] == {"suspected": 1})
    impatient = Client(cluster.client.profile, patience=0)
    with impatient, cluster.faulty("SAOPAULO_DISK", "unmounted"), pytest.raises(ServiceUnavailable, match="its mount"):
        impatient.get("/v1/audit/SAOPAULO_DISK/manifest")  # And not a list that lacks the file.
    (tmp_path / "found.csv").write_text(cluster.cli("audit", "manifest", "SAOPAULO_DISK").stdout)
    cluster.cli("register", tmp_path / "found.csv", "--at", "SAOPAULO_DISK")
    assert next(cluster.client.replicas("demo:run9/late.root")).states == {"SAOPAULO_DISK": "AVAILABLE"}
    assert cluster.json("audit", "dark", "SAOPAULO_DISK") == []


def test_a_store_that_is_away_means_try_again(cluster, tmp_path):
    row = "demo:patient," + plant(cluster, "CHICAGO_DISK", "old/patient", b"events")
    (tmp_path / "manifest.csv").write_text(f"name,path,bytes,adler32\n{row}")
    command = ("register", tmp_path / "manifest.csv", "--at", "CHICAGO_DISK")
    with cluster.faulty("CHICAGO_DISK", "down"):
        result = cluster.cli(*command, check=False)
    assert (result.returncode, "could not be checked" in result.stderr) == (75, True)
    cluster.wait_until(lambda: cluster.cli(*command, check=False).returncode == 0)


@pytest.mark.parametrize("way", ["name", "account", "rucio", "line", "rule"])
def test_a_refusal_that_comes_before_the_check_keeps_dark_files_too(cluster, tmp_path, way):
    cluster.sql("DELETE FROM refused_registrations RETURNING store")
    entry = {"did": "demo:W+jets", "path": "arrived/w", "bytes": 1, "adler32": "1"}
    if way == "name":
        assert cluster.client.post("/v1/registrations", {"store": "TOKYO_DISK", "files": [entry]})[0]["error"]
    elif way == "account":
        with pytest.raises(KestrelError):
            cluster.client.post("/v1/registrations", {"store": "TOKYO_DISK", "files": [entry], "account": "nobody"})
    elif way == "rucio":
        file = {"scope": "demo", "name": "W+jets", "bytes": 1, "adler32": "00000001"}
        file["pfn"] = cluster.client.store("TOKYO_DISK")["url"] + "arrived/w"
        with pytest.raises(KestrelError):
            cluster.client.post("/replicas", {"rse": "TOKYO_DISK", "files": [file]})
    else:
        (manifest := tmp_path / "m.csv").write_text(f"path,bytes,adler32\nw,{'many' if way == 'line' else 1},1\n")
        dataset = "demo:arrived" if way == "line" else "nowhere:arrived"
        assert cluster.cli("register", manifest, "--at", "TOKYO_DISK", "--dataset", dataset, check=False).returncode
    assert len(cluster.sql("SELECT FROM refused_registrations")) == 1


def test_a_wrong_md5_is_refused_where_it_can_be_checked_and_else_spoils_no_download(cluster, tmp_path):
    contents = {"right": b"small", "wrong": b"small too", "large": bytes(2 << 20)}
    rows = [
        f"demo:md5-{name},{plant(cluster, 'TOKYO_DISK', f'md5/{name}', data)},{hashlib.md5(b'small').hexdigest()}"
        for name, data in contents.items()
    ]
    (tmp_path / "manifest.csv").write_text("\n".join(["name,path,bytes,adler32,md5", *rows]))
    done = cluster.cli("register", tmp_path / "manifest.csv", "--at", "TOKYO_DISK", "--json", check=False)
    [(refused, why)] = json.loads(done.stdout)["failed"].items()
    assert refused.startswith("demo:md5-wrong") and "another MD5" in why
    for _ in range(2):
        cluster.cli("download", "demo:md5-right", "demo:md5-large", "--to", tmp_path / "out")
    assert sorted(path.read_bytes() for path in (tmp_path / "out").rglob("md5-*")) == [bytes(2 << 20), b"small"]
