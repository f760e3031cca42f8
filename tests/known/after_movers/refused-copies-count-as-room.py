"""An XRootD cache whose disk is full stops evicting: what the refused copies leave counts as room to come.

--control: a store that leaves nothing of a refused write (the plain dialect).
"""

import time

from lab import CONTROL, add, grid, names, ok, progress, run, say, until


def story(lab):
    lab.upload("mei", "mei:old", "HOME", *names("a", 200), size=500_000)
    lab.upload("mei", "mei:want", "HOME", *names("b", 10), size=3_000_000)
    rule = add(lab, "mei", "mei:old", "CACHE")
    until(lambda: ok(lab, rule), 60, "cached")
    lab.k("rule", "remove", rule)
    time.sleep(3)
    rule = add(lab, "mei", "mei:want", "CACHE")
    for _ in range(15):
        done = until(lambda: ok(lab, rule), 10)
        kept = len(lab.on_disk("a????", "CACHE"))
        say(progress(lab, rule)["ok"], "of 10 have come;", kept, "unlocked replicas are kept")
        if done:
            return
    lab.k("rule", "explain", rule, show=True)
    lab.k("status", show=True, check=False)
    for line in lab.k("history", "mei:b0009").stdout.splitlines()[-6:]:
        print(line)
    tries = sum(
        '"copy"' in line and '"ok"' not in line
        for log in (lab.dir / "stores/CACHE").rglob("log.jsonl")
        for line in log.open()
    )
    return f"{tries} refused copies in 150 s, beside {kept} replicas that could go: {progress(lab, rule)}"


dialect = "plain" if CONTROL else "xrootd-5.9"
cache = f'cache = true\ncapacity = "200MB"\nstandin = {{ capacity = "100100kB", dialect = "{dialect}" }}'
run(grid({"HOME": 'standin = { rate = "20MB" }', "CACHE": cache}), story)
