"""One account's metadata, within all limits, makes the evaluator fail again and again, and no subscription is
served any more."""

import time
from pathlib import Path

import lab

DATASETS = 40  # The evaluator takes up to 1,000 at once.


def show(cluster):
    ann, bob = cluster.login("ann"), cluster.login("bob")
    value = [12345 if lab.CONTROL else 1e308] * 280  # Under 2,000 bytes either way.
    for number in range(DATASETS):
        ann.dataset(f"ann:d{number}")
        ann.must("POST", f"/dids/ann/d{number}/meta", {"meta": {f"k{key}": value for key in range(200)}})
    options = {
        "filter": {"scope": ["bob"]},
        "replication_rules": [{"copies": 1, "rse_expression": "A_DISK"}],
        "comments": "x",
    }
    cluster.root.must("POST", "/subscriptions/bob/s", {"options": options})  # It has nothing to do with ann.
    bob.upload("bob:f")
    offers = [{"scope": "ann", "name": f"d{number}", "meta": {"is_new": True}} for number in range(DATASETS)]
    ann.must("POST", "/dids/bulkdidsmeta", {"dids": offers})
    time.sleep(1)

    bob.dataset("bob:d")
    began, rule = time.monotonic(), bob.rule("bob:f", where="B_DISK")
    met = lab.until(lambda: bob.state(rule) == "OK", 30)
    print("a rule that bob states is", "OK" if met else "not OK", f"after {time.monotonic() - began:.0f} s")
    served = lab.until(lambda: bob.must("GET", "/dids/bob/d/rules"), 45)
    peak = Path(f"/proc/{cluster.process('evaluator-1')['pid']}/status").read_text().split("VmHWM:")[1].split()[0]
    print(
        "bob's dataset has its subscription's rule:",
        bool(served),
        f"- the evaluator's peak memory: {int(peak) // 1000} MB",
    )
    print("problems:", [one["summary"] for one in bob.must("GET", "/v1/status")["problems"]])
    if not served:
        cluster.kestrel("restart", "evaluator")
        served = lab.until(lambda: bob.must("GET", "/dids/bob/d/rules"), 40)
        print("after a restart of the evaluator:", bool(served))
    print(cluster.log("evaluator-1").count("It is safe to try again"), "failed transactions in its log")
    return not served


lab.run(show)
