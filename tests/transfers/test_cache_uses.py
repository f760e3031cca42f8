"""What counts as a use of a cached replica, on a running cluster."""

import os
import time

from kestrel.catalogue.copies.space import USE_PRECISION
from tests.support.stored import name_first

CLUSTER = {
    "grid": """
        [stores.HOME]
        [stores.OTHER]
        [stores.CACHE]
        cache = true
        capacity = "4kB"
        [accounts.root]
        scopes = ["demo"]
        quotas = { "*" = "1TB" }
    """,
    "settings": {"cells.births": "together"},  # Between cells, the order of eviction is only rough.
}
CACHED = "SELECT cached_at FROM replicas WHERE cached_at > 'epoch' ORDER BY 1 DESC"


def test_a_cache_keeps_what_was_looked_up_or_copied_from_it(cluster, tmp_path):
    client = cluster.client

    def place(name, store, **terms):
        rule = client.add_rule(f"demo:{name}", where=store, **terms).id
        assert client.wait(rule).state == "OK"
        return rule

    oldest_first = ["read", "source", "unused", "idle"]
    for name in [*oldest_first, "new1", "new2"]:
        (tmp_path / name).write_bytes(os.urandom(1000))
    client.upload(sorted(tmp_path.iterdir()), to="HOME", dataset="demo:all")
    for count, name in enumerate(oldest_first, 1):
        client.remove_rule(place(name, "CACHE"))
        cluster.wait_until(lambda count=count: len(cluster.sql(CACHED)) == count)
    time.sleep(USE_PRECISION.total_seconds())
    before = cluster.sql(CACHED)[0]["cached_at"]
    list(client.replicas("demo:read"))
    cluster.wait_until(lambda: cluster.sql(CACHED)[0]["cached_at"] > before)
    place("source", "OTHER", source="CACHE")
    place("new1", "CACHE")
    place("new2", "CACHE")
    assert {name_first(path).partition(".")[0] for path in cluster.store_files("CACHE")} == {
        "read",
        "source",
        "new1",
        "new2",
    }
