"""The bulk loader leaves a catalogue that Kestrel could have written itself."""

from benchmarks import background
from benchmarks.background import Dataset

CLUSTER = {"settings": {"standin.synthetic": "true"}}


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
