"""A large write has time for its size. A sleep in the catalogue stands in for a busy machine."""

from kestrel.catalogue.db import connections, database
from tests.catalogue import conftest
from tests.support.api import running_api
from tests.support.cluster import Cluster

rig = conftest.rig

# Each rule is refused, with the time that its transaction has in the cells, and for how long it may be idle.
TELLING = """
from kestrel.catalogue.policy import rules
from kestrel.model.errors import InvalidObject

async def add(tx, requests, **options):
    limits = {await one.value("SHOW transaction_timeout") for one in await tx.everywhere()}
    idle = {await one.value("SHOW idle_in_transaction_session_timeout") for one in await tx.everywhere()}
    return [InvalidObject(f"<{' '.join(limits)}> idle <{' '.join(idle)}>")] * len(requests)

rules.add = add
"""


def test_a_write_has_more_time_in_each_cell_the_more_it_names_and_the_next_has_the_usual(catalogue_url, tmp_path):
    with running_api(catalogue_url, tmp_path, TELLING) as root:
        for size, whole, idle in (25_000, "2min", "18s"), (3000, "40s", "6s"), (1, "20s", "3s"):
            limit = f"<{whole}> idle <{idle if Cluster.cells == 1 else whole}>"  # A cell waits for the others' work.
            body = {"rules": [{"did": "s:f", "where": "A"}] * size, "dry_run": True}
            assert limit in str(root.ok("POST", "/v1/rules", body, headers={"Prefer": "wait"})[0]["error"])


async def test_stretched_work_outlasts_the_usual_limits_and_is_still_repeated_after_a_conflict(rig, monkeypatch):
    monkeypatch.setitem(connections.SESSION, "transaction_timeout", "1s")
    for limit in "DEADLINE", "PATIENCE":
        monkeypatch.setattr(database, limit, 1)
    db, conflicts = database.Database(rig.db.url), [database.Retry()]

    async def work(tx):
        await tx.execute("SELECT pg_sleep(1.2)")
        if conflicts:
            raise conflicts.pop()
        return "done"

    try:
        assert await db.run(work, stretch=20) == "done"
    finally:
        db.close()
