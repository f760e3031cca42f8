"""How long another account's calls take while many accounts' calls are slow. A lock stands in for slow work."""

import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click
import psycopg

from benchmarks.heavy_calls import Caller
from tests.support.api import running_api
from tests.support.database import fresh_database, running_server

SECONDS, EACH = 8, 10
DATASET = {"type": "DATASET"}
# By kind of call: what makes the neighbours slow, their call, and the bystander's.
KINDS = {
    "unmerged": ("LOCK TABLE subscriptions", ("GET", "/subscriptions", None), ("GET", "/scopes", None)),
    "merged": (
        "UPDATE dids SET name = 'wanted' WHERE name = 'taken'",
        ("POST", "/dids/s/wanted", DATASET),
        ("POST", "/dids/s/free{}", DATASET),
    ),
}


def measure(root, url, kind, neighbours):
    blocking, (method, path, body), (own_method, own_path, own_body) = KINDS[kind]
    accounts = [f"a{n}" for n in range(neighbours + 1)]
    root.ok("POST", "/v1/apply", {"grid": "".join(f"[accounts.{name}]\nadmin = true\n" for name in accounts)})
    root.ok("POST", "/accounts/root/scopes/s")
    root.ok("POST", "/dids/s/taken", DATASET)
    (bystander, *others), times = map(root.acting_as, accounts), []
    with psycopg.connect(url) as blocker, ExitStack() as calls:
        blocker.execute(blocking)
        for http in others * EACH:
            connection = calls.enter_context(Caller(http).connect())
            connection.request(method, path, body and json.dumps(body), {"X-Rucio-Auth-Token": http.token})
        until = time.monotonic() + SECONDS
        while (began := time.monotonic()) < until:
            status = bystander(own_method, own_path.format(len(times)), own_body).status_code
            times.append((time.monotonic() - began, status))
            time.sleep(0.05)
    times.sort()
    statuses = sorted({status for _, status in times})
    return f"{len(times)} calls, median {times[len(times) // 2][0]:.2f} s, worst {times[-1][0]:.2f} s, {statuses}"


@click.command(help=__doc__)
def main():
    with tempfile.TemporaryDirectory() as name, running_server(folder := Path(name)) as server:
        for kind in KINDS:
            for neighbours in (4, 12):
                with fresh_database(server) as url, running_api(url, folder) as root:
                    print(f"{kind}, {neighbours} accounts: {measure(root, url, kind, neighbours)}", flush=True)


if __name__ == "__main__":
    main()
