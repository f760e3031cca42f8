"""The healthy cells go on erasing while one is down, so they must go on sparing too."""

import pytest

from kestrel.model.errors import ServiceUnavailable
from tests.support.cluster import wait_until

GRID = '[stores.A]\n[accounts.root]\nscopes = ["demo"]\nquotas = { A = "1GB" }'
OLD = "SELECT FROM erasures JOIN dids ON id = did WHERE name LIKE 'old%'"
SOON = f"{OLD} AND due < catalogue_now() + interval '31 days'"


@pytest.mark.slow
def test_an_exception_and_an_undo_spare_in_the_cells_that_answer(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID, cells=3)
    client, names = cluster.client, [{"scope": "demo", "name": f"old{number}"} for number in range(60)]
    client.post("/dids", [one | {"type": "DATASET"} for one in names])
    # One with files in the cell that is down cannot change, and must not hold up the rest of its page.
    while not cluster.sql("SELECT FROM parts WHERE cell = 1 AND collection >> 48 = 2", cell=2):
        (path := tmp_path / f"file{len(names)}").write_text("physics")
        names.append({"scope": "demo", "name": f"spread{len(names)}"})
        client.upload(path, to="A", dataset=f"demo:{names[-1]['name']}")
    client.put("/v1/campaigns/cold", {"dids": [f"demo:{one['name']}" for one in names], "notice": "30d", "reason": "x"})
    plea = {"dids": names, "expires_at": "2100-01-01", "comments": "my thesis"}
    [id_] = client.post("/lifetime_exceptions", plea)["exceptions"]

    def left(query):
        return [len(cluster.sql(query, cell=cell)) for cell in (0, 2)]

    assert all(left(SOON))
    client.patience = 0
    with cluster.held("cell1-catalogue"):
        with pytest.raises(ServiceUnavailable):
            client.put(f"/lifetime_exceptions/{id_}", {"state": "A"})
        assert left(SOON) == [0, 0]
        with pytest.raises(ServiceUnavailable):
            list(client.stream("DELETE", "/v1/campaigns/cold"))
        assert left(OLD) == [0, 0]
    wait_until(lambda: cluster.cli("campaign", "undo", "cold", check=False).returncode == 0)
    assert not cluster.sql("SELECT FROM erasures")
