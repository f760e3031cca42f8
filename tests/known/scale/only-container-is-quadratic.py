"""When a container of 90,000 datasets is the catalogue's only one, no rule can be stated on it, and it cannot be
listed.

All is done through the API. With --control there is a second container, of 100 other datasets.
"""

import time

from lab import CONTROL, Lab, accounts, run, say

from kestrel.model.errors import KestrelError

GRID = "[stores.A]\n" + accounts("ann")
DATASETS = 90_000


def fill(client, container: str, count: int) -> None:
    client.post(f"/dids/ann/{container}", {"type": "CONTAINER"})
    names = [f"{container}.{n}" for n in range(count)]
    for start in range(0, count, 2000):
        some = names[start : start + 2000]
        client.post("/dids", [{"scope": "ann", "name": name, "type": "DATASET"} for name in some])
        client.attach(f"ann:{container}", [f"ann:{name}" for name in some])


def scenario(lab: Lab) -> bool:
    ann = lab.user("ann")
    if CONTROL:
        fill(ann, "other", 100)
    fill(ann, "runs", DATASETS)
    say("filled; waiting for PostgreSQL's own autovacuum to analyse the tables")
    time.sleep(130)
    calls = {
        "show": lambda: ann.call("GET", "/dids/ann/runs", timeout=60),
        "list files": lambda: list(ann.files("ann:runs")),
        "add a rule": lambda: ann.add_rule("ann:runs", where="A"),
    }
    failed = False
    for what, call in calls.items():
        began = time.monotonic()
        try:
            call()
            say(f"{what}: done in {time.monotonic() - began:.1f} s")
        except KestrelError as refusal:
            failed = True
            say(f"{what}: {type(refusal).__name__} after {time.monotonic() - began:.0f} s: {refusal}")
    return failed


if __name__ == "__main__":
    run(GRID, scenario)
