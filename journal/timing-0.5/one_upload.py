"""Times uploads of 4 MB to a store that settles. Copy it to tests/test_one_upload.py and run `pytest -qs` on it."""

import os
import statistics
import time

import pytest


@pytest.mark.parametrize("guards_settle", ["0s", "10s"])
def test_one_upload(start_cluster, tmp_path, guards_settle):
    grid = '[stores.HOME]\nsettling = "10s"\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
    grid += "".join(f'[stores.{name}]\nsettling = "{guards_settle}"\n' for name in ("NEAR", "FAR"))
    cluster, took = start_cluster(grid=grid), []
    for number in range(5):
        (path := tmp_path / f"f{number}").write_bytes(os.urandom(4_000_000))
        began = time.monotonic()
        assert cluster.client.upload([path], to="HOME", dataset="demo:set").sent
        took.append(time.monotonic() - began)
    print(f"\nguards settle for {guards_settle}: median {statistics.median(took):.2f} s, worst {max(took):.2f} s")
