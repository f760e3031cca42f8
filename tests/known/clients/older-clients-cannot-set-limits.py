"""Rucio's clients 32 to 37 cannot set or remove a quota, and 32 cannot list a subscription by name, nor its rules.

This sends the requests that those versions send. With --control it sends those of 41.
"""

from lab import CONTROL, run

from kestrel.model.errors import KestrelError

OLD = (
    "/accountlimits/local/mei/A",
    "/accountlimits/global/mei/A%7CB",
    "/subscriptions/Name/raw",
    "/subscriptions/root/raw/Rules",
)
NEW = (
    "/accounts/mei/limits/local/A",
    "/accounts/mei/limits/global/A%7CB",
    "/subscriptions/name/raw",
    "/subscriptions/root/raw/rules",
)


def scenario(lab):
    rucio, failed = lab.rucio(), 0
    rucio.add_account("mei", "USER", "mei@example.org")
    rucio.add_subscription(
        "raw", "root", {"scope": ["demo"]}, [{"copies": 1, "rse_expression": "B"}], "-", False, False, False
    )
    paths = NEW if CONTROL else OLD
    calls = [(method, path) for path in paths[:2] for method in ("POST", "DELETE")] + [
        ("GET", path) for path in paths[2:]
    ]
    for method, path in calls:
        try:
            lab.root.call(method, path, {"bytes": 100} if method == "POST" else None)
        except KestrelError as refusal:
            print(method, path, "->", refusal.message)
            failed += 1
    return failed


run(scenario)
