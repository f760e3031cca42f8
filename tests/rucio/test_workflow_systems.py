"""The calls of five workflow systems, in the order of their own source, from a job's write to a closed dataset."""

import os
import zlib
from uuid import uuid1, uuid4

import pytest

from tests.support.rucio import Rucio, RucioError

CLUSTER = {
    "grid": """
    [stores.A]
    attributes = { ANY = "true" }
    [stores.B]
    [stores.SHUT]
    [accounts.root]
    scopes = ["vo"]
    [accounts.prod]
    password = "prod-secret"
    scopes = ["prod"]
    quotas = { "*" = "1GB" }
    """
}


@pytest.fixture(scope="module")
def prod(cluster, tmp_path_factory):
    """It is no administrator."""
    cluster.cli("scope", "grant", "prod", "prod", "--at", "A", "--under", "store", "--under", "vo", "--under", "raw")
    cluster.cli("store", "set", "SHUT", "--no-write")
    with Rucio(tmp_path_factory.mktemp("prod"), cluster.url, cluster.ca_file, "prod", password="prod-secret") as rucio:
        yield rucio


def did(name):
    return {"scope": "prod", "name": name}


def facts(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data := os.urandom(500))
    return {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}


@pytest.fixture
def staged_out(prod, tmp_path):
    """As a pilot leaves it: at the store, and not registered."""

    def write(**meta):
        file = did(name := f"out.{uuid4().hex}.root") | facts(tmp_path / name) | {"meta": meta}
        prod.upload([{"path": str(tmp_path / name), "rse": "A", "did_scope": "prod", "no_register": True}])
        return file

    return write


@pytest.fixture
def lying(cluster):
    """As a job leaves it that works out the path by itself."""
    return lambda name, path=None: did(name) | facts(cluster.store_root("A") / (path or name).lstrip("/"))


def root_of(cluster):
    return cluster.json("store", "show", "A")["url"]


def events(cluster, rule, kind):
    return [one for one in cluster.json("events", "--kind", kind) if one["rule"] == rule]


def completes(cluster, prod, rule, name, store, count):
    prod.close("prod", name)
    cluster.wait_until(lambda: events(cluster, rule, "rule.complete"))
    [there] = [one for one in prod.list_dataset_replicas("prod", name) if one["rse"] == store]
    assert (there["state"], there["available_length"]) == ("AVAILABLE", count)


def test_panda(cluster, prod, staged_out):
    prod.add_dataset("prod", "task_sub1", meta={"hidden": True, "purge_replicas": 0})
    prod.set_metadata("prod", "task_sub1", "lifetime", 14 * 86400)
    prod.add_replication_rule([did("task_sub1")], 1, "A", lifetime=86400, account="prod", ignore_availability=True)
    files = [staged_out(guid=str(uuid4()).upper(), events=9, panda_id=7, campaign=None) for _ in range(2)]
    call = [did("task_sub1") | {"dids": files, "rse": "A"}]
    prod.add_files_to_datasets(call, ignore_duplicate=True)
    with pytest.raises(RucioError, match=r"^FileAlreadyExists"):  # That is how it checks the first call.
        prod.add_files_to_datasets(call, ignore_duplicate=False)
    listed = {(one["name"], one["guid"], one["events"]) for one in prod.list_files("prod", "task_sub1")}
    assert listed == {(one["name"], one["meta"]["guid"].replace("-", "").lower(), 9) for one in files}
    shown = prod.get_metadata("prod", "task_sub1")
    assert (shown["events"], shown["purge_replicas"]) == (18, False)
    [rule] = prod.add_replication_rule([did("task_sub1")], 1, "B", notify="P", ignore_availability=True)
    completes(cluster, prod, rule, "task_sub1", "B", 2)
    assert [one["detail"] for one in events(cluster, rule, "rule.progress")] in (["100%"], ["50%", "100%"])


def test_wmagent(cluster, prod, lying):
    container, block = "/Muon/Run1-v1/AOD", f"/Muon/Run1-v1/AOD#{uuid4()}"
    prod.add_container("prod", container, meta={"project": "Production"})
    prod.add_dataset("prod", block, rse="A", meta={"project": "Production"})
    prod.attach_dids("prod", container, [did(block)], rse="A")
    files = [lying(f"/store/data/Run1/{n}.root") | {"state": "A"} for n in range(3)]
    for _ in range(2):
        prod.add_replicas("A", files, True)
    prod.attach_dids("prod", block, [did(one["name"]) for one in files], rse="A")
    [rule] = prod.add_replication_rule([did(block)], 1, "B", grouping="ALL", ignore_availability=True, meta="{}")
    completes(cluster, prod, rule, block, "B", 3)
    assert [one["name"] for one in prod.list_content("prod", container)] == [block]
    assert [one["id"] for one in cluster.json("rule", "list", f"prod:{block}")] == [rule]


def test_crab(cluster, prod, lying):
    block, root = f"/Gen/mei-task/USER#{uuid4()}", root_of(cluster)
    prod.add_container("prod", "/Gen/mei-task/USER")
    [rule] = prod.add_replication_rule([did("/Gen/mei-task/USER")], 1, "B", lifetime=86400)
    prod.add_dataset("prod", block)
    prod.attach_dids("prod", "/Gen/mei-task/USER", [did(block)])
    path = "store/temp/user/mei.1f/output_1.root"
    file = lying("/store/user/rucio/mei/output_1.root", path) | {"pfn": root + path}
    prod.add_replicas("A", [file])
    prod.add_files_to_datasets([did(block) | {"dids": [did(file["name"]) | {"type": "FILE"}]}], ignore_duplicate=True)
    prod.close("prod", "/Gen/mei-task/USER")
    completes(cluster, prod, rule, block, "B", 1)


def test_dirac(cluster, prod, lying):
    cluster.client.post("/dids", [{"scope": "vo", "name": "/vo", "type": "CONTAINER"}])
    prod.add_container("prod", "/vo/prod", meta={"experiment": "e", "level": "top"})
    cluster.client.post(
        "/dids/attachments", {"attachments": [{"scope": "vo", "name": "/vo", "dids": [did("/vo/prod")]}]}
    )
    guid, files = uuid4(), [lying(f"/vo/prod/mc/run1/{n}.root") for n in range(2)]
    lfns = [{"lfn": one["name"], "rse": "A", "bytes": one["bytes"], "adler32": one["adler32"]} for one in files]
    lfns[0] |= {"guid": str(guid), "meta": {"level": "own"}}
    prod.add_files(lfns[:1], ignore_availability=True, parents_metadata={"/vo/prod/mc": {"level": "mc"}})
    prod.add_files(lfns, ignore_availability=True)
    inherited = prod.get_metadata_bulk([did(one["name"]) for one in files], inherit=True, plugin="JSON")
    assert [(one["experiment"], one["level"]) for one in inherited] == [("e", "own"), ("e", "mc")]
    assert prod.get_metadata("prod", files[0]["name"])["guid"] == guid.hex
    assert [one["name"] for one in prod.list_content("prod", "/vo/prod")] == ["/vo/prod/mc"]
    assert [[rule["rse_expression"] for rule in prod.list_did_rules("prod", one["name"])] for one in files] == [
        ["A"]
    ] * 2
    [rule] = prod.list_did_rules("prod", "/vo/prod/mc/run1")
    completes(cluster, prod, rule["id"], "/vo/prod/mc/run1", "A", 2)
    with pytest.raises(RucioError, match=r"^ReplicaNotFound"):
        prod.add_files([lfns[1] | {"lfn": "/vo/prod/mc/run2/absent.root"}])
    with pytest.raises(RucioError, match="would have to be a dataset"):
        prod.add_files([lfns[1] | {"lfn": "/vo/prod/mc/beside.root"}])
    assert [one["name"] for one in prod.list_content("prod", "/vo/prod/mc")] == ["/vo/prod/mc/run1"]


def test_rubin(cluster, prod, lying):
    root, meta = (
        root_of(cluster),
        {"rubin_butler": "data_product", "rubin_sidecar": '{"a": 1}'},
    )
    files = [lying(f"raw/{n}.fits") | {"pfn": f"{root}raw/{n}.fits", "meta": meta} for n in range(3)]
    prod.add_replicas("A", files[:2])
    prod.set_metadata("prod", "raw/0.fits", "rubin_butler", "corrected")
    call = [did("Dataset/night1") | {"dids": files, "rse": "A"}]
    with pytest.raises(RucioError, match=r"^DataIdentifierNotFound"):
        prod.add_files_to_datasets(call, ignore_duplicate=True)
    prod.add_dataset("prod", "Dataset/night1", statuses={"monotonic": True}, rse="A")
    prod.add_files_to_datasets(call, ignore_duplicate=True)
    kinds = [one["rubin_butler"] for one in prod.get_metadata_bulk([did(one["name"]) for one in files])]
    assert kinds == ["corrected", "data_product", "data_product"]
    [rule] = prod.add_replication_rule([did("Dataset/night1")], 1, "B")
    completes(cluster, prod, rule, "Dataset/night1", "B", 3)


def test_a_pilots_url_may_come_back_as_the_pfn(cluster, prod, staged_out):
    file = staged_out()
    [path] = [one for one in cluster.store_files("A") if file["name"] in one.name]
    url = root_of(cluster) + str(path.relative_to(cluster.store_root("A")))
    prod.add_dataset("prod", "with-files", files=[file | {"pfn": url}], rse="A")
    [found] = prod.list_replicas([did("with-files")])
    assert found["states"] == {"A": "AVAILABLE"} and url not in found["pfns"]


@pytest.mark.parametrize(
    ("change", "refusal"),
    [
        ({"adler32": "00000001"}, "FileConsistencyMismatch"),
        ({"name": "/store/absent"}, "ReplicaNotFound"),
        ({"adler32": None, "md5": "0" * 32}, "InvalidObject"),
        ({"meta": {"bad key": 1}}, "InvalidObject"),
        ({"meta": {"guid": "none"}}, "InvalidObject"),
        ({"meta": {"lifetime": 5}}, "UnsupportedOperation"),
    ],
)
def test_nothing_is_registered_or_attached_that_fails_its_check(prod, lying, change, refusal):
    prod.add_dataset("prod", name := uuid4().hex)
    file = lying(f"/store/{name}") | change
    with pytest.raises(RucioError, match=f"^{refusal}"):
        prod.attach_dids("prod", name, [file], rse="A")
    with pytest.raises(RucioError, match=r"^DataIdentifierNotFound"):
        prod.get_did("prod", file["name"])


def test_a_name_is_its_path_only_for_an_account_that_may_register_there(cluster, prod):
    file = did("/store/others") | facts(cluster.store_root("B") / "store/others")
    with pytest.raises(RucioError, match=r"^ReplicaNotFound"):
        prod.add_replicas("B", [file])


def test_an_attachment_is_refused_if_it_names_a_store_that_lacks_the_file(prod, lying):
    prod.add_replicas("A", [lying("/store/elsewhere")])
    prod.add_dataset("prod", "elsewhere")
    with pytest.raises(RucioError, match=r"^ReplicaNotFound"):
        prod.attach_dids("prod", "elsewhere", [did("/store/elsewhere")], rse="B")
    prod.close("prod", "elsewhere")
    with pytest.raises(RucioError, match="closed"):
        prod.attach_dids("prod", "elsewhere", [lying("/store/late")], rse="A")
    with pytest.raises(RucioError, match=r"^DataIdentifierNotFound"):
        prod.get_did("prod", "/store/late")


def test_ignore_availability_waits_for_a_closed_store_only_if_no_open_one_will_do(cluster, prod, lying):
    prod.add_dataset("prod", "waits", files=[lying("/store/waits")], rse="A")
    with pytest.raises(RucioError, match=r"^InsufficientTargetRSEs"):
        prod.add_replication_rule([did("waits")], 1, "SHUT")
    [either] = prod.add_replication_rule([did("waits")], 1, "SHUT|B", ignore_availability=True)
    [waiting] = prod.add_replication_rule([did("waits")], 1, "SHUT", ignore_availability=True)
    cluster.wait_until(lambda: prod.get_replication_rule(either)["state"] == "OK")
    cluster.wait_until(lambda: prod.get_replication_rule(waiting)["state"] == "STUCK")
    assert prod.get_replication_rule(waiting)["ignore_availability"]
    assert not any("waits" in one.name for one in cluster.store_files("SHUT"))
    cluster.cli("store", "set", "SHUT", "--write")
    completes(cluster, prod, waiting, "waits", "SHUT", 1)


def test_our_own_upload_has_a_guid_and_any_other_file_can_be_given_one(cluster, prod, lying, tmp_path):
    facts(tmp_path / "ours")
    cluster.client_as("prod", "prod-secret").upload([tmp_path / "ours"], to="A", dataset="prod:ours.d")
    [ours] = prod.list_files("prod", "ours.d")
    assert prod.get_dataset_by_guid(ours["guid"]) == [did("ours.d")]
    prod.add_replicas("A", [lying("/store/bare")])
    for _ in range(2):
        prod.set_metadata("prod", "/store/bare", "guid", guid := ours["guid"][::-1])
    assert prod.get_metadata("prod", "/store/bare")["guid"] == guid
    with pytest.raises(RucioError, match="never changes"):
        prod.set_metadata("prod", "ours", "guid", guid)


def test_only_a_collection_has_a_hash_in_its_name_and_only_a_rule_purges(cluster, prod, lying, tmp_path):
    with pytest.raises(RucioError, match="cannot name a file"):
        prod.add_replicas("A", [lying("a#b") | {"state": "C"}])
    with pytest.raises(RucioError, match="cannot name a file"):
        prod.lfns2pfns("A", ["prod:a#b"], scheme="https")
    with pytest.raises(RucioError, match="can only be false"):
        prod.add_dataset("prod", "purged", meta={"purge_replicas": True})


@pytest.mark.parametrize("written", ["in place", "by a pilot"])
@pytest.mark.parametrize("attaching", [False, True])
def test_a_later_registration_gives_a_guid_that_is_lacking_and_cannot_state_another(
    prod, lying, staged_out, written, attaching
):
    file = lying(f"/store/{uuid4()}") if written == "in place" else staged_out()
    prod.add_dataset("prod", dataset := uuid4().hex)

    def register(guid):
        files = [file | {"meta": {"guid": guid and str(guid)}}]
        if attaching:
            prod.add_files_to_datasets([did(dataset) | {"dids": files, "rse": "A"}], ignore_duplicate=True)
        else:
            prod.add_replicas("A", files)
        return prod.get_metadata("prod", file["name"])["guid"]

    assert register(None) is None
    guid = uuid4()
    assert register(guid) == register(guid) == register(None) == guid.hex
    with pytest.raises(RucioError, match=f"(?s)^FileConsistencyMismatch.*has the GUID {guid}"):
        register(uuid4())


def test_an_upload_that_names_a_guid_is_held_to_it_but_not_one_that_draws_it(cluster, prod, tmp_path):
    file = facts(path := tmp_path / "drawn")
    item = {"path": str(path), "rse": "A", "did_scope": "prod"}
    prod.upload([item])
    first = prod.get_metadata("prod", "drawn")["guid"]
    prod.upload([item | {"rse": "B"}])
    with pytest.raises(RucioError, match=r"^FileConsistencyMismatch"):
        prod.add_replicas("B", [did("drawn") | file | {"state": "C", "meta": {"guid": uuid1().hex}}])
    wanted = {"store": "B", "files": [file | {"did": "prod:drawn", "guid": str(uuid4())}]}
    assert "has the GUID" in str(cluster.client.post("/v1/uploads", wanted))
    assert prod.get_metadata("prod", "drawn")["guid"] == first
