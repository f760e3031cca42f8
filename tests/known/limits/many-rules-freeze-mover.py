"""400,000 one-file rules wait for a slow store, which then goes down and comes back. Do other stores' copies go on?

--control: the same files under one rule, with the same outage. Four to ten minutes, on four cores and 6 GB.
"""

import os
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
import lab
from lab import Dataset, background, say

FILES, A_RULE = int(os.environ.get("FILES", 400_000)), int(os.environ.get("A_RULE", 1))
LIMIT = 10  # Seconds for a rule on three files between healthy stores. It usually takes under one.
SLOW = '[stores.SLOW]\nsite = "SLOW"\nsettling = "0s"\nstandin = { rate = "200kB" }\n'


def main(control):
    with lab.cluster(
        ["SRC", "A", "B", "C", "D"],
        more=SLOW,
        quick_stores=False,
        settings={"processes.mover": int(os.environ.get("MOVERS", 1))},
    ) as made:
        if control or A_RULE == 1:
            datasets = [Dataset("many", FILES, ("SRC",), "big")]
            names = ["many"] if control else list(map(datasets[0].file, range(FILES)))
        else:
            datasets = [Dataset(f"many.{n}", A_RULE, ("SRC",), "big") for n in range(FILES // A_RULE)]
            names = [one.name for one in datasets]
        background.load(made.database_url, "big", datasets)
        bystander, client = lab.Bystander(made, "A", ["B", "C", "D"]).start(), lab.client_of(made, "big")

        def state(first):
            rules = [
                {"id": secrets.token_hex(16), "did": f"big:{name}", "where": "SLOW"}
                for name in names[first : first + 2000]
            ]
            for _ in range(20):
                try:
                    answers = client.call("POST", "/v1/rules", {"rules": rules}, timeout=120)
                except lab.KestrelError:
                    continue
                assert not any(one.get("error") for one in answers), answers[:1]
                return
            raise AssertionError("the rules were refused")

        began = time.time()
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(state, range(0, len(names), 2000)))
        lab.wait_until(lambda: not made.sql("SELECT FROM pending WHERE size > 3 OR bulk LIMIT 1"), 120, every=1)
        say(f"{len(names):,} rules are stated.", bystander.report(began))
        began = time.time()
        time.sleep(15)
        say("Before the outage.", bystander.report(began))
        worst, idle = 0, False
        for mode, seconds in (("down", 45), ("ok", 35)):
            began = time.time()
            made.fault("SLOW", mode)
            while time.time() < began + seconds:
                time.sleep(3)
                idle |= not made.sql(
                    "SELECT FROM workers WHERE role = 'mover' AND seen_at > catalogue_now() - interval '10 s'"
                )
            worst = max(worst, *bystander.delays(began))
            say(
                f"SLOW is {mode} for {seconds} s.", bystander.report(began), "No mover had a heartbeat for 10 s." * idle
            )
        bystander.stop.set()
        say(f"The slowest rule between healthy stores waited {worst:.0f} s.")
        return worst > LIMIT


if __name__ == "__main__":
    lab.run(main)
