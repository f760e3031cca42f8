"""The bulk loader leaves a catalogue that Kestrel could have written itself."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from hashlib import md5
from operator import itemgetter

import pytest
import requests

from benchmarks import background
from benchmarks.at_rest import claims, dealing, files
from benchmarks.background import Dataset
from benchmarks.mix.scenario import Archive
from kestrel.catalogue.cells.sides import DECLARED
from kestrel.model.cells import home_of
from kestrel.model.directory import holder_of, key_of
from kestrel.model.names import Did
from kestrel.standin import synthetic

CLUSTER = {"settings": {"standin.synthetic": "true"}}
PASSING = {
    "loose_paths",
    "event_batches",
    "link_totals",
    "traffic_batches",
    "traffic_days",
    "stored_elsewhere",
    "resized",
    "tasks",
    "tries",
}  # Work and its traces.
SUMMED = {"counters", "store_files"}  # Their rows are shared between files, and ROWS compares what they say.
LASTING = {*background.COLUMNS, "directory", "store_rules"} - {"links"}
UNSETTLED = """SELECT FROM rules WHERE announced <> 'OK' UNION ALL SELECT FROM replicas WHERE state <> 'available'
    UNION ALL SELECT FROM store_changes UNION ALL SELECT FROM pending"""
# All but ids, moments and the optional MD5, which the mix's uploads lack too.
ROWS = """
    SELECT to_jsonb(d) - '{id, created_at, scope, md5, guid}'::text[] AS did, d.guid IS NULL AS no_guid,
        (SELECT to_jsonb(c) - 'id' FROM collections c WHERE c.id = d.id) AS collection,
        (SELECT (noted, length(datasets))::text FROM file_states WHERE file = d.id) AS state,
        ARRAY(SELECT name FROM contents JOIN dids ON id = dataset WHERE file = d.id) AS datasets,
        ARRAY(SELECT (store, state, verified_at IS NULL, keep_until, cached_at, path)::text FROM replicas
            WHERE file = d.id ORDER BY store) AS replicas,
        ARRAY(SELECT (store, account, leaving)::text FROM locks WHERE file = d.id ORDER BY store) AS locks,
        ARRAY(SELECT s.id FROM stores s, files_at(s.id, d.id, d.id) ORDER BY 1) AS stores,
        ARRAY(SELECT to_jsonb(r) - '{id, uuid, did, created_at, updated_at, timed_at, stores}'::text[]
            FROM rules r JOIN stated_rules USING (uuid, did) WHERE did = d.id) AS rules,
        ARRAY(SELECT store FROM store_rules JOIN rules r ON r.id = rule WHERE did = d.id ORDER BY 1) AS placed,
        ARRAY(SELECT (t.kind, part, files, t.bytes)::text FROM totals t WHERE files <> 0 AND subject = CASE
            WHEN t.kind IN ('content', 'present') THEN d.id
            WHEN t.kind = 'rule' THEN (SELECT id FROM rules WHERE did = d.id) END ORDER BY 1) AS totals
    FROM dids d WHERE scope = %s ORDER BY name"""


def test_loaded_datasets_pass_the_check_and_leave_the_ids_usable(cluster):
    datasets = [
        Dataset("pair", background.CHUNK + 7, ("GENEVA_DISK", "LYON_DISK")),
        Dataset("held", 5, ("TOKYO_DISK",), ruled=False),
        Dataset("empty", 0, ("TOKYO_DISK",), expression="type=disk\\LYON_DISK"),
    ]
    background.load(cluster.database_url, "old", datasets, container="all")
    background.load(cluster.database_url, "old", [Dataset("later", 3, ("LYON_DISK",))])
    cluster.check()
    files = {store["name"]: store["files"] for store in cluster.client.get("/v1/stores")}
    assert (files["GENEVA_DISK"], files["LYON_DISK"]) == (background.CHUNK + 7, background.CHUNK + 10)
    assert cluster.sql("SELECT count(*) FROM links") == [{"count": 3}]


def test_a_loaded_dataset_has_the_rows_and_directory_entries_of_an_uploaded_one(start_cluster, tmp_path):
    settings = CLUSTER["settings"] | {"cells.directories": 2, "cells.births": "together", "scrub.every": "never"}
    cluster, stores = start_cluster(settings, cells=2), ("GENEVA_DISK", "LYON_DISK")
    background.open_cells(cluster.database_url, "real")
    background.open_cells(cluster.database_url, "bulk")
    dataset, empty = Dataset("set", 60, stores), _sizes(cluster)
    names = [*map(dataset.file, range(dataset.files))]
    for name in names:
        (tmp_path / name).write_bytes(synthetic.content(name))
    cluster.client.upload([tmp_path / name for name in names], to=stores[0], dataset="real:set", rule=False)
    rule = {"dids": [{"scope": "real", "name": "set"}], "copies": 2, "rse_expression": "|".join(stores)}
    token = {"X-Rucio-Auth-Token": cluster.client.token()}  # As Rucio's client does: with no id, and unnumbered.
    requests.post(f"{cluster.url}/rules/", json=rule, headers=token, verify=cluster.ca_file).raise_for_status()
    cluster.wait_until(lambda: not cluster.sql(UNSETTLED, cell=1))
    uploaded = _sizes(cluster)
    background.load(cluster.database_url, "bulk", [dataset])
    gained = _sizes(cluster) - uploaded
    assert {
        table: count for table, count in (uploaded - empty).items() if count >= dataset.files or table in LASTING
    } == {table: gained[table] for table in LASTING}
    assert cluster.sql(ROWS, ["bulk"], cell=1) == cluster.sql(ROWS, ["real"], cell=1) != []
    keys = [key_of(Did(scope, name)) for scope in ("real", "bulk") for name in (dataset.name, *names)]
    entries = {(cell, *row.values()) for cell in range(4) for row in cluster.sql("TABLE directory", cell=cell)}
    assert entries == {(holder_of(key, [2, 3]), key, 1) for key in keys}
    cluster.check()

    taken = key_of(Did("bulk", "other.00000001"))
    cluster.sql("INSERT INTO directory VALUES (%s, 0)", [taken], cell=holder_of(taken, [2, 3]))
    with pytest.raises(ValueError, match="belong to other cells"):
        background.load(cluster.database_url, "bulk", [Dataset("other", 2, stores)])


def _sizes(cluster):
    tables = sorted({*DECLARED["own"], *DECLARED["shared"]} - PASSING - SUMMED)
    statement = " UNION ALL ".join(f"SELECT '{table}' AS name, count(*) FROM {table}" for table in tables)
    return sum((Counter({row["name"]: row["count"]}) for row in cluster.sql(statement)), Counter())


def test_a_dataset_whose_key_another_cell_has_is_born_there_and_only_once(start_cluster):
    cluster = start_cluster(CLUSTER["settings"], cells=3)
    cluster.sql("INSERT INTO directory VALUES (%s, 2)", [key_of(Did("old", "twin"))], cell=0)
    datasets = [Dataset(name, 3, ("LYON_DISK",)) for name in ("plain", "twin")]
    loaded = background.load(cluster.database_url, "old", datasets, home=1, again=True)
    assert [home_of(each.id) for each in loaded] == [1, 2]
    assert not background.load(cluster.database_url, "old", datasets, home=1, again=True)
    assert len([*cluster.client.replicas("old:twin")]) == 3


ARCHIVE = Archive(
    "set.%08d.p5855", 9, [Dataset("", 530, ("GENEVA_DISK", "LYON_DISK")), Dataset("", 530, ("TOKYO_DISK",))]
)
PACK_ALL = "SELECT pack_files(ARRAY(SELECT file FROM file_states), 'infinity')"
# As the packer's rows, but for ids, moments, incarnations, GUIDs, and the MD5s that the loose loader leaves out.
PACKED = """
    SELECT name, bytes, adler32, owner, kind, state, keeper, inherited, substr(guid::text, 15, 1) AS version,
        (SELECT count(*) FROM unnest(packed_with_guid(guid)) found WHERE found = d.id) AS by_guid,
        (SELECT (noted, counted)::text FROM state_of(d.id)) AS state,
        ARRAY(SELECT (store, state, greatest(verified_at, read_at) - created_at < '1 day', keep_until)::text
            FROM state_of(d.id) s, unpacked_replicas(s.replicas)) AS replicas,
        ARRAY(SELECT (store, account, leaving)::text FROM state_of(d.id) s, unpacked_locks(s.locks)) AS locks,
        ARRAY(SELECT list::text || (joined[array_position(files, d.id)] IS NULL) FROM file_runs
            WHERE d.id = ANY(files) ORDER BY list) AS lists
    FROM all_dids d WHERE scope = %s AND kind = 'file' AND name LIKE '%%7' ORDER BY name"""


def test_a_packed_archive_is_what_the_packer_makes_of_a_loose_one(start_cluster):
    settings = {"cells.directories": 2, "scrub.every": "never", "files.pack_after": "never"}
    cluster, cells = start_cluster(CLUSTER["settings"] | settings, cells=3), [1, 2]
    background.open_cells(url := cluster.database_url, "bulk")
    with ThreadPoolExecutor(4) as threads:
        for _ in range(2):  # A repeat adds nothing.
            loads = [(files.load, cell) for cell in cells] + [(claims.load, cell) for cell in (3, 4)]
            list(threads.map(lambda each: each[0](url, "bulk", ARCHIVE, each[1], cells, 1), loads))
    assert not cluster.sql("SELECT FROM file_states UNION ALL SELECT FROM contents UNION ALL SELECT FROM directory")
    assert {(cell, *row.values()) for cell in range(5) for row in cluster.sql("TABLE all_claims", cell=cell)} == {
        (holder_of(key, [3, 4]), key, dealing.home("bulk", one.name, cells))
        for one in ARCHIVE
        for key in (key_of(Did("bulk", name)) for name in (one.name, *map(one.file, range(one.files))))
    }
    background.load(url, "twin", ARCHIVE, jobs=1)
    assert sum(cluster.sql(PACK_ALL, cell=cell)[0]["pack_files"] for cell in cells) == 9 * 530
    bulk, twin = (sorted(cluster.sql(PACKED, [scope]), key=itemgetter("name")) for scope in ("bulk", "twin"))
    assert bulk == twin
    assert len(bulk) == 9 * 53
    cluster.check()
    assert len([*cluster.client.replicas(f"bulk:{ARCHIVE.dataset(4).name}")]) == 530
    [stored] = cluster.sql(
        "SELECT md5 FROM all_dids WHERE scope = 'bulk' AND name = %s", [name := ARCHIVE.dataset(4).file(9)]
    )
    assert stored["md5"] == md5(synthetic.content(name)).digest()

    with pytest.raises(ValueError, match="other packed claims"):
        claims.load(url, "more", ARCHIVE, 3, cells, 1)
    taken = [ARCHIVE.dataset(0).file(0)]
    with pytest.raises(ValueError, match="belong to other cells"):
        asyncio.run(background.with_catalogue(url, background.claim, [Did("bulk", name) for name in taken], 0))
