"""One account adds work faster than a daemon can do it."""

import pytest

from benchmarks import background
from benchmarks.background import Dataset
from tests.support.api import Http
from tests.support.cluster import wait_until
from tests.support.rucio import Rucio

pytestmark = pytest.mark.slow
SETS = 5000  # A caller uses about a thousand before it is slowed, and more on a quick machine.
GRID = """
[stores.A]
[stores.B]
[accounts.busy]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.modest]
quotas = { "*" = "1TB" }
"""
SLOW_DOWN = """
CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
CREATE TRIGGER slow AFTER UPDATE ON file_states WHEN (starts_with(current_setting('application_name'), '{}@'))
EXECUTE FUNCTION dawdle()"""


@pytest.mark.parametrize("daemon", ["evaluator", "mover"])
def test_the_busiest_account_is_slowed_and_all_that_was_accepted_gets_done(start_cluster, daemon):
    cluster = start_cluster({"standin.synthetic": "true", "standin.sync": "false"}, grid=GRID)
    sets = [Dataset(f"set{number}", 50, ("A",), "busy") for number in range(SETS)]
    background.load(cluster.database_url, "demo", sets)
    root = Http(cluster.url, cluster.ca_file, cluster.client.token())
    busy, modest = root.acting_as("busy"), root.acting_as("modest")

    def ask(account):
        return account("POST", "/v1/rules", {"rules": [{"did": f"demo:{sets.pop().name}", "where": "B"}]})

    def arrears():
        return max(row["arrears"] for row in root.ok("GET", "/v1/status")["workers"] if row["role"] == daemon)

    cluster.sql(SLOW_DOWN.format(daemon))
    accepted = []
    while (reply := ask(busy)).ok:
        accepted.append(reply.json()[0]["id"])
    assert (reply.status_code, reply.headers["Retry-After"]) == (503, "1")
    assert "busy must add work more slowly" in reply.text
    assert arrears()
    accepted.append(ask(modest).json()[0]["id"])
    assert busy.ok("POST", "/replicas/list", {"dids": [{"scope": "demo", "name": sets[0].file(0)}]})

    cluster.sql("DROP FUNCTION dawdle CASCADE")
    progress = {"ids": accepted}
    wait_until(lambda: {p["state"] for p in busy.ok("POST", "/v1/rules/progress", progress).values()} == {"OK"}, 200)
    assert cluster.sql("SELECT count(*) AS rules FROM rules WHERE clauses::text LIKE '%%\"B\"%%'")[0]["rules"] == len(
        accepted
    )
    wait_until(lambda: not arrears())
    assert ask(busy).ok


def test_the_stock_client_is_made_to_wait_since_it_gives_up_when_refused(start_cluster, tmp_path):
    cluster = start_cluster({"standin.synthetic": "true", "standin.sync": "false"}, grid=GRID)
    sets = [Dataset(f"set{number}", 50, ("A",), "busy") for number in range(SETS)]
    background.load(cluster.database_url, "demo", sets)
    busy = Http(cluster.url, cluster.ca_file, cluster.client.token()).acting_as("busy")
    login = cluster.profile.username, cluster.profile.password

    def take(count):
        return [{"scope": "demo", "name": sets.pop().name} for _ in range(count)]

    cluster.sql(SLOW_DOWN.format("evaluator"))
    while busy("POST", "/rules", {"dids": take(1), "copies": 1, "rse_expression": "B"}).ok:
        pass
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "root", *login) as stock:
        for count in (200, 1):  # The first leaves a debt of many seconds.
            assert len(stock.add_replication_rule(take(count), 1, "B", account="busy")) == count
