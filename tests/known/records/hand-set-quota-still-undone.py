"""Quotas that are set by hand after an entry's change, or with it, are undone at the next call.

--control: the people call once between the entry's change and the setting by hand.
"""

import json
import time

from lab import CONTROL, grid, issuer, person, run


def entries(size):
    return json.dumps(
        [{"group": "users", "quotas": {"*": size}}, {"group": "h", "account": "higgs", "quotas": {"*": size}}]
    )


def story(lab):
    root, wrong = lab.start(grid({"A": ""}, ())).root, []

    def limit(name):
        return root.get(f"/v1/quotas?account={name}")[0]["limit"]

    def call():
        time.sleep(2)
        person(lab, iam, "ann", groups=["users", "h"]).get("/accounts/whoami")

    def judge(case, name, wanted):
        call()
        print(f"{case}: {name} was set to {wanted}, and has {limit(name)} after ann's call", flush=True)
        if limit(name) != wanted:
            wrong.append(case)

    def offer(size):
        root.ok("PUT", "/v1/settings", {"oidc.groups": entries(size)})

    with issuer(lab) as iam:
        root.ok("PUT", "/v1/settings", {"oidc.issuer": iam.url, "oidc.groups_claim": "groups"})
        offer("1000B")
        call()
        offer("5000B")
        if CONTROL:
            call()
        lab.say("quota", "set", "higgs", "*", "100B")
        lab.say("quota", "set", "ann", "*", "1000B")
        judge("a group's account", "higgs", 100)
        judge("kept at the old size", "ann", 1000)
        if CONTROL:
            offer("7000B")
            call()
        (file := lab.top / "next.toml").write_text(
            f'[accounts.ann]\nquotas = {{ "*" = "200B" }}\n[settings]\n"oidc.groups" = \'{entries("7000B")}\'\n'
        )
        print(lab.k("apply", "--yes", file).stdout)
        judge("one grid file", "ann", 200)
    return wrong and f"quotas set by hand were undone: {wrong}"


run(story)
