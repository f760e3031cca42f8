"""Jobs that send the same files at once, to a store that is short of room."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from kestrel.client.stores import Stores


def test_a_job_renews_its_hold_while_it_writes_and_those_that_wait_for_it_succeed(cluster, tmp_path, monkeypatch):
    def slowly(*arguments):
        go_on.wait()
        return put(*arguments)

    def holds():
        rows = cluster.sql("SELECT attempt::json ->> 'held_until' AS until FROM replica_notes")
        seen.update(row["until"] for row in rows if row["until"])
        return len(seen)

    put, go_on, seen = Stores.put, threading.Event(), set()
    monkeypatch.setattr(Stores, "put", slowly)
    cluster.cli("store", "set", "GENEVA_DISK", "--capacity", "3MB")
    (path := tmp_path / "f").write_bytes(os.urandom(100_000))
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(cluster.client.upload, [path], to="GENEVA_DISK", dataset="demo:run") for _ in range(3)]
        try:
            cluster.wait_until(lambda: holds() > 6)  # Longer than the others' calls wait.
        finally:
            go_on.set()
    assert [(len((one := job.result()).sent + one.skipped), one.failed) for job in jobs] == [(1, {})] * 3
