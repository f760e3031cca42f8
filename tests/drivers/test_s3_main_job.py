"""The main job at a real S3 server, through both clients. The tests share one cluster."""

import hashlib
import os
import re
import zlib
from functools import partial

import pytest
import requests

from kestrel.launcher.planning.certificates import Authority
from kestrel.model.errors import FileConsistencyMismatch
from tests.support.cluster import wait_until
from tests.support.early_writes import lying_in, require_writes_to_outlast_failures
from tests.support.rucio import Rucio, RucioError
from tests.support.seaweed import KEYS, Seaweed
from tests.support.stored import glob_at

pytestmark = pytest.mark.slow

CLUSTER = {
    "grid": """
        stores.HOME = {}
        stores.BACK.standin.dialect = "xrootd-5.9"
        accounts.root = { scopes = ["demo"], quotas = { "*" = "1TB" } }
        accounts.ann = { scopes = ["ann"], quotas = { "*" = "1TB" }, password = "a long password" }
    """,
    "settings": {"audit.grace": "2s", "audit.every": "never", "verify.patience": "1s"},
}
LONG = 180
SIZES = [0, 1000, 3_000_000]


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("s3")
    with Seaweed(
        folder, Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    ) as one:
        yield one
    cluster.check()


def add(cluster, bucket):
    store = bucket.store
    cluster.cli("store", "add", store.name, "--kind", "s3", "--url", store.url, "--keys", bucket.server.keys_file)
    cluster.cli("store", "set", store.name, "--settling", "0s")
    return bucket


@pytest.fixture(scope="module")
def bucket(cluster, server):
    return add(cluster, server.bucket("S3"))


@pytest.fixture(scope="module")
def rucio(cluster, tmp_path_factory):
    with Rucio(tmp_path_factory.mktemp("ann"), cluster.url, cluster.ca_file, "ann", password="a long password") as one:
        yield one


def upload(cluster, folder, dataset, store, sizes=SIZES):
    files = {f"{dataset}-{number}": os.urandom(size) for number, size in enumerate(sizes)}
    (folder := folder / dataset).mkdir()
    for name, data in files.items():
        (folder / name).write_bytes(data)
    cluster.cli("upload", folder, "--to", store, "--dataset", f"demo:{dataset}", timeout=LONG)
    return files


def contents(root, dataset):
    return sorted(path.read_bytes() for path in glob_at(root, f"demo/*/{dataset}-*"))


def move(cluster, dataset, store, left):
    before = {rule.id for rule in cluster.client.rules(f"demo:{dataset}")}
    cluster.cli("rule", "add", f"demo:{dataset}", "--where", store, "--wait", timeout=LONG)
    for rule in before:
        cluster.client.remove_rule(rule)
    wait_until(lambda: not glob_at(left, f"demo/*/{dataset}-*"), LONG, every=0.2)


def ticket_for(cluster, name, data, **otherwise):
    sums = {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "md5": hashlib.md5(data).hexdigest()}
    [ticket] = cluster.client.post(
        "/v1/uploads", {"store": "S3", "files": [{"did": f"demo:{name}"} | sums | otherwise]}
    )
    return ticket


def state_of(cluster, ticket):
    return cluster.client.post("/v1/uploads/finish", {"attempts": [ticket["attempt"]], "written": True})[0]["state"]


def outcome_of(cluster, ticket):
    return wait_until(lambda: (state := state_of(cluster, ticket)) != "pending" and state, LONG, every=0.2)


def test_it_passes_the_store_test(cluster, bucket):
    cluster.cli("store", "test", "S3", "--with", "BACK")


def test_by_default_an_upload_is_confirmed_only_with_a_copy_that_is_synced(cluster, server, tmp_path):
    cluster.cli("store", "add", "NEW", "--kind", "s3", "--url", server.bucket().store.url, "--keys", server.keys_file)
    upload(cluster, tmp_path, "young", "NEW", [1000])
    listed = "SELECT FROM replicas r JOIN dids d ON d.id = r.file WHERE name = 'young-0' AND r.state = 'available'"
    assert len(cluster.sql(listed)) == 2


def test_files_are_uploaded_read_copied_every_way_and_deleted(cluster, server, bucket, tmp_path):
    second = add(cluster, server.bucket("SECOND", folder=""))
    files = upload(cluster, tmp_path, "up", "S3")
    assert contents(bucket, "up") == sorted(files.values())
    cluster.cli("download", "demo:up", "--to", tmp_path / "down")
    assert {path.name: path.read_bytes() for path in (tmp_path / "down").rglob("up-*")} == files
    left = bucket
    for store, root in (("BACK", cluster.store_root("BACK")), ("SECOND", second), ("S3", bucket)):
        move(cluster, "up", store, left)
        wait_until(lambda root=root: len(glob_at(root, "demo/*/up-*")) == len(files), LONG)  # Scratch copies go.
        assert contents(root, "up") == sorted(files.values())
        left = root
    assert second.unfinished() == []


@pytest.mark.parametrize("size", [2_000_000, 9_000_000])
@pytest.mark.parametrize("options", [[], ["--register-after-upload"]])
def test_the_stock_client_uploads_and_downloads(bucket, rucio, tmp_path, options, size):
    (path := tmp_path / f"stock{len(options)}-{size}").write_bytes(data := os.urandom(size))
    rucio.cli("upload", "--rse", "S3", "--scope", "ann", *options, path)
    rucio.cli("download", "--dir", tmp_path, f"ann:{path.name}")
    assert (tmp_path / "ann" / path.name).read_bytes() == data
    if options:  # The client's object goes once its copy is saved.
        wait_until(lambda: len(glob_at(bucket, f"ann/*/{path.name}.*")) == 1, LONG, every=0.2)
    assert [one.read_bytes() for one in glob_at(bucket, f"ann/*/{path.name}.*")] == [data]


def test_what_the_stock_client_wrote_outlasts_failed_registrations(bucket, rucio, tmp_path):
    require_writes_to_outlast_failures(rucio, "S3", "ann", tmp_path, partial(lying_in, [bucket], "ann"))


def test_a_file_of_over_5_gib_gets_parts_and_the_stock_client_is_told_so(cluster, bucket, rucio):
    size = (5 << 30) + 1
    assert [each for _, each in ticket_for(cluster, "huge", b"", bytes=size)["parts"]] == [1 << 30] * 5 + [1]
    with pytest.raises(RucioError, match="over 5 GiB"):
        rucio.add_replicas("S3", [{"scope": "ann", "name": "huge", "bytes": size, "adler32": "00000001", "state": "C"}])


@pytest.mark.parametrize("wrong", ["bytes", "bytes-and-no-md5", "adler32", "md5"])
def test_an_upload_that_is_not_as_stated_is_never_listed(cluster, server, bucket, wrong):
    data = os.urandom(3_000_000)
    stated = {"bytes-and-no-md5": {"md5": None}, "adler32": {"adler32": "00000001"}, "md5": {"md5": "0" * 32}}
    ticket = ticket_for(cluster, f"wrong-{wrong}", data, **stated.get(wrong, {}))
    assert server.http.put(ticket["url"], data[::-1] if "bytes" in wrong else data).ok
    assert outcome_of(cluster, ticket) == "failed"
    wait_until(lambda: not glob_at(bucket, f"demo/*/wrong-{wrong}.*"), LONG, every=0.2)


def test_an_object_is_not_registered_on_the_word_of_its_label(cluster, bucket):
    path, adler32 = "site/damaged", f"{zlib.adler32(b'physics'):08x}"
    begun = bucket.call("POST", path, {"uploads": ""}, headers={"x-amz-meta-kestrel": f"7-{adler32}-"})
    write = {"uploadId": re.findall("<UploadId>(.*)</UploadId>", begun.text)[0]}
    etag = bucket.call("PUT", path, write | {"partNumber": "1"}, b"PHYSICS").headers["ETag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    assert bucket.call("POST", path, write, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>").ok
    file = {"scope": "demo", "name": "damaged", "bytes": 7, "adler32": adler32, "pfn": bucket.store.url + path}
    with pytest.raises(FileConsistencyMismatch):
        cluster.client.post("/replicas", {"rse": "S3", "files": [file]})


def test_wrong_bytes_that_were_pending_go_and_free_their_name(cluster, server, bucket):
    ticket = ticket_for(cluster, "changed", b"physics", md5=None)
    cluster.cli("store", "set", "S3", "--no-write")
    try:
        assert server.http.put(ticket["url"], b"PHYSICS").ok
        assert state_of(cluster, ticket) != "available"
    finally:
        cluster.cli("store", "set", "S3", "--write")
    assert outcome_of(cluster, ticket) == "failed"
    assert not cluster.sql("SELECT FROM dids WHERE name = 'changed' AND state = 'registered'")
    wait_until(lambda: not glob_at(bucket, "demo/*/changed.*"), LONG, every=0.2)


def test_an_upload_that_is_never_claimed_is_listed(cluster, server, bucket):
    assert server.http.put(ticket_for(cluster, "unclaimed", b"physics")["url"], b"physics").ok
    urls = partial(cluster.cli, "replica", "urls", "demo:unclaimed", check=False)
    assert server.http.get(wait_until(lambda: urls().stdout.strip(), LONG)).content == b"physics"


def test_an_upload_that_has_arrived_outlasts_the_closing_of_its_store(cluster, server, bucket):
    """Until it is completed, the store does not find it."""
    ticket = ticket_for(cluster, "waiting", b"physics")
    cluster.cli("store", "set", "S3", "--no-write")
    try:
        assert server.http.put(ticket["url"], b"physics").ok
        assert state_of(cluster, ticket) != "failed"
    finally:
        cluster.cli("store", "set", "S3", "--write")
    assert outcome_of(cluster, ticket) == "available"


def test_its_own_dumps_lead_to_repair_and_to_cleaning(cluster, server, tmp_path):
    def dump():
        judged = "SELECT FROM dumps WHERE state = 'judged'"
        before = len(cluster.sql(judged))
        cluster.cli("audit", "collect", "AUDITED")
        wait_until(lambda: len(cluster.sql(judged)) > before, LONG, every=0.2)

    bucket = add(cluster, server.bucket("AUDITED"))
    cluster.cli("store", "set", "AUDITED", "--exclusive")
    files = upload(cluster, tmp_path, "audited", "HOME", [1000] * 3)
    cluster.cli("rule", "add", "demo:audited", "--where", "AUDITED", "--wait", timeout=LONG)
    glob_at(bucket, "demo/*/audited-*")[0].unlink()
    dark = bucket.plant("demo/0/dark", b"dark")
    bucket.plant_part("demo/0/abandoned", b"part")
    new = {"did": "demo:open", "bytes": 1, "adler32": "00000001"}
    [ticket] = cluster.client.post("/v1/uploads", {"store": "AUDITED", "files": [new]})

    dump()
    losses = lambda: cluster.client.get("/v1/audit", store="AUDITED")[0]["losses"]  # noqa: E731
    wait_until(lambda: losses() == {"repaired": 1}, LONG, every=0.2)
    assert contents(bucket, "audited") == sorted(files.values()) and dark.exists() and len(bucket.unfinished()) == 2
    dump()
    wait_until(lambda: not dark.exists() and "demo/0/abandoned" not in bucket.unfinished(), LONG, every=0.2)
    [known] = bucket.unfinished()
    assert known in ticket["url"]


def test_its_dump_tells_of_all_that_it_leaves_alone(cluster, server):
    bucket = add(cluster, server.bucket("ODD"))
    for key in ("old/a", "old/a ", "old/b\r", 'old/c"', "old/d?", "old/g\nold/h"):
        bucket.plant(key, b"12")
    bucket.plant_part("old/a", b"1")
    cluster.cli("audit", "collect", "ODD")
    dump = wait_until(lambda: cluster.client.get("/v1/audit", store="ODD")[0]["last_judged"], LONG, every=0.2)
    assert "misread are left alone: 5," in dump["note"]
    assert "key of an object are left alone: 1, such as 'old/a'" in dump["note"]


def test_a_source_is_shown_only_for_a_ticket(cluster):
    assert requests.get(f"{cluster.url}/v1/sources/guess", verify=cluster.ca_file, timeout=60).status_code in (401, 403)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--kind", "s3", "--url", "https://127.0.0.1:1/b/"], "needs its keys"),
        (["--kind", "s3", "--url", "https://127.0.0.1:1/", "--keys"], "BUCKET"),
        (["--kind", "s3", "--url", "http://s3.invalid/b/", "--keys"], "https://"),
        (["--kind", "s3", "--url", "https://127.0.0.1:1/b/", "--type", "tape", "--keys"], "does not support tape"),
        (["--kind", "xrootd", "--url", "https://127.0.0.1:1/b/", "--keys"], "only a store of the kind s3"),
    ],
)
def test_a_store_that_cannot_work_is_refused(cluster, server, options, complaint):
    keys = [server.keys_file] * (options[-1] == "--keys")
    assert complaint in cluster.cli("store", "add", "BAD", *options, *keys, check=False).stderr


def test_keys_can_be_changed_and_never_show(cluster, server, tmp_path):
    (wrong := tmp_path / "keys").write_text(server.keys_file.read_text().replace(KEYS.secret, f"{KEYS.secret}2"))
    url = server.bucket().store.url
    shown = [cluster.cli("store", "add", "KEYED", "--kind", "s3", "--url", url, "--keys", wrong, "--json")]
    shown.append(cluster.cli("store", "test", "KEYED", check=False))
    assert shown[-1].returncode and "Check its keys" in " ".join((shown[-1].stdout + shown[-1].stderr).split())
    shown.append(cluster.cli("store", "set", "KEYED", "--keys", server.keys_file))
    shown.append(cluster.cli("store", "test", "KEYED"))
    shown += [cluster.cli(*command.split(), "--json", check=False) for command in ("status", "events", "store list")]
    texts = [one.stdout + one.stderr for one in shown] + [str(cluster.client.get("/export"))]
    texts += [str(cluster.sql("SELECT * FROM events")), *(log.read_text() for log in cluster.dir.glob("logs/*.log"))]
    assert any("keys [hidden] -> [hidden]" in text for text in texts)
    assert not any("be-shown" in text for text in texts)


def test_the_stock_client_is_told_that_it_needs_https(cluster, server, rucio):
    url = server.bucket().store.url.replace("https:", "http:")
    cluster.cli("store", "add", "PLAIN", "--kind", "s3", "--url", url, "--keys", server.keys_file)
    file = {"scope": "ann", "name": "plain", "bytes": 1, "adler32": "00000001", "state": "C"}
    with pytest.raises(RucioError, match="has no TLS"):
        rucio.add_replicas("PLAIN", [file])


def test_a_restore_keeps_the_newer_keys(start_cluster, tmp_path):
    cluster = start_cluster(grid="stores.HOME = {}", cells=2)
    with Seaweed(tmp_path / "s3") as server:
        (revoked := tmp_path / "keys").write_text(server.keys_file.read_text().replace(KEYS.secret, f"{KEYS.secret}2"))
        cluster.cli("store", "add", "S3", "--kind", "s3", "--url", server.bucket().store.url, "--keys", revoked)
        cluster.cli("backup", tmp_path / "backup")
        cluster.cli("store", "set", "S3", "--keys", server.keys_file)
        restored = cluster.cli("restore", tmp_path / "backup", "--yes", timeout=None)
        has_them = partial(cluster.sql, "SELECT FROM stores WHERE keys = %s", [KEYS.packed()])
        wait_until(lambda: has_them(cell=0) and has_them(cell=1))
        cluster.cli("store", "test", "S3")
    assert "S3 keeps its newer keys" in restored.stdout + restored.stderr
    files = [*cluster.dir.rglob("lost-*.csv"), *cluster.dir.rglob("logs/*.log")]
    assert not any("be-shown" in text for text in [restored.stdout, restored.stderr, *(f.read_text() for f in files)])
