"""Jobs that send the same files at once, to a store that has room for them once."""

import os
from concurrent.futures import ThreadPoolExecutor

from kestrel.client.stores import Stores

CLUSTER = {"grid": 'stores.A = { capacity = "3MB", standin = { rate = "100kB" } }\n'}  # Longer than a hold.


def test_each_file_is_written_once_and_every_job_succeeds(cluster, tmp_path, monkeypatch):
    def counted(self, url, path, *rest):
        written.append(path)
        return put(self, url, path, *rest)

    def job(_):
        return cluster.client.upload(paths, to="A", dataset="demo:run")

    cluster.cli("scope", "add", "demo")
    cluster.cli("quota", "set", "root", "*", "1GB")
    written, put, paths = [], Stores.put, [tmp_path / f"f{n}" for n in range(10)]
    for path in paths:
        path.write_bytes(os.urandom(100_000))
    monkeypatch.setattr(Stores, "put", counted)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(job, range(3)))
    assert [(len(one.sent + one.skipped), one.failed) for one in results] == [(10, {})] * 3
    assert sorted(written) == paths
