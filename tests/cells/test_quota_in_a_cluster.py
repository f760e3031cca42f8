"""Commands race for one limit, and real movers share one slot."""

from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.mark.slow
def test_a_cluster_of_three_cells_keeps_to_a_limit_a_capacity_and_a_slot(start_cluster, tmp_path):
    cluster = start_cluster(grid='[stores.A]\n[stores.B]\nmax_inbound = 1\ncapacity = "2kB"', cells=3)
    cluster.cli("scope", "add", "t")
    cluster.cli("quota", "set", "root", "A", "650B")

    def upload(n):
        (path := tmp_path / f"f{n}").write_bytes(b"x" * 100)
        return cluster.cli("upload", path, "--to", "A", "--dataset", "t:d", check=False)

    with ThreadPoolExecutor(10) as pool:
        refused = [done.stdout + done.stderr for done in pool.map(upload, range(10)) if done.returncode]
    assert len(refused) == 4 and all("50 B of 650 B left" in text for text in refused), refused
    cluster.cli("quota", "set", "root", "B", "599B")
    assert "1 B short" in cluster.cli("rule", "add", "t:d", "--where", "B", check=False).stderr
    cluster.cli("quota", "set", "root", "B", "600B")
    cluster.cli("rule", "add", "t:d", "--where", "B", "--wait")
    assert [one["used"] for one in cluster.json("quota", "list") if one["expression"] == "B"] == [600]
    cluster.check()
