"""`kestrel check` runs while `kestrel account retire` hands 5,000 rules to an heir, and again after that was cut short.

Nothing is wrong with the catalogue, so it must exit with 0. --control: no retirement. About a minute.
"""

import os
import subprocess
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
import lab
from lab import Dataset, background, say


def main(control):
    with lab.cluster(["A"], accounts=("leaver", "heir"), cores=1, quick_stores=False) as made:
        background.load(
            made.database_url, "leaver", [Dataset(f"d{n}", 1, ("A",), "leaver") for n in range(5000)], jobs=1
        )
        made.check()

        def check(when):
            done = made.cli("check", check=False)
            say(f"{when}: exit {done.returncode}. {done.stdout.strip()[:200]}")
            return done.returncode

        if control:
            return check("With no retirement")
        words = "account", "retire", "leaver", "--heir", "heir"
        retiring = subprocess.Popen([sys.executable, "-m", "kestrel", *words], env=made.environment)
        try:
            lab.wait_until(lambda: made.json("quota", "list", "heir")[0]["used"], 60)
            during = check("During the retirement")
            assert retiring.poll() is None, "the retirement ended too soon"
        finally:
            retiring.kill()
            retiring.wait()
        time.sleep(10)
        cut = check("Ten seconds after it was cut short")
        made.cli(*words, timeout=200)
        return bool(check("After its repeat") or during or cut)


if __name__ == "__main__":
    lab.run(main)
