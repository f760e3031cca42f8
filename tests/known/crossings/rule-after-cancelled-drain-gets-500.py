"""After a drain with --move-rules is cancelled, a rule that stayed at the heir makes way for a new one of its words.

The trigger is that the dataset has files in a second cell. In the control all its files are in its own.
"""

import re

from lab import CONTROL, RANDOM_BIRTHS, grid, name_in, run, until

DRAINED = [f"S{number}" for number in range(1, 5)]


def story(lab):
    mei, rules = lab.client("mei"), {}
    for store in DRAINED:
        mei.make(dataset := name_in(1, "mei:run"))
        mei.upload(store, dataset, name_in(1, "mei:f"), file := name_in(1 if CONTROL else 2, "mei:f"))
        rules[store] = dataset, file, mei.rule(dataset, store)
    for store in rules:
        lab.k("store", "drain", store, "--to", "HEIR", "--move-rules")
    for store, (_, file, rule) in rules.items():
        until(lambda: "HEIR" in mei.stores_of(file) and mei.state(rule) == "OK", 60, "the move to the heir")
        lab.k("store", "drain", store, "--cancel")
    failed = []
    for store, (dataset, _, _) in rules.items():
        tries = [mei.call("POST", "/v1/rules", {"rules": [{"did": dataset, "where": store}]})]
        while len(tries) < 3 and tries[-1][0] != 200:
            tries.append(mei.call("POST", "/v1/rules", {"rules": [{"did": dataset, "where": store}]}))
        status, answer = tries[-1]
        print(
            f"rule add {dataset} at {store}:",
            [one for one, _ in tries],
            answer[0]["error"] if status == 200 else answer,
        )
        if status != 200 or answer[0]["error"]:
            failed.append(store)
    print(*set(re.findall(r"asyncpg\.exceptions\.\w+: [^\n]{0,80}", (lab.dir / "logs/api-1.log").read_text())))
    return failed and f"no new rule can be stated at {failed}"


run(grid({name: f'site = "{name}"' for name in (*DRAINED, "HEIR")}), story, RANDOM_BIRTHS)
