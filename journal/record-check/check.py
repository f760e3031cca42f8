"""The whole check, from a checkout's root:  .venv/bin/python PATH/check.py one|three|all|RUN... [--seed N]

Two runs go at once. Exits with 0 for no breach, 1 for a breach, and 2 if a run failed. See COVERAGE.md.
"""

import argparse
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RUNS = {
    "one-take-over": "--cells 1 --seconds 110 --faults all --also clocks disks power_cuts floods --disaster take-over-vouched",
    "one-rewound": "--cells 1 --seconds 80 --faults all --also power_cuts --disaster rewind",
    "three-lost-cell": "--cells 3 --no-ha --seconds 70 --faults stores --also clocks power_cuts --disaster lost-cell --lose 2",
    "three-sick": "--cells 3 --seconds 110 --faults all --also clocks disks power_cuts",
    "three-rewound": "--cells 3 --no-ha --seconds 50 --faults stores --disaster rewind",
    "three-take-over": "--cells 3 --seconds 60 --faults light --disaster take-over --trust",
    "three-behind": "--cells 3 --seconds 50 --faults none --disaster take-over-behind",
    "one-behind": "--cells 1 --seconds 60 --faults light --disaster take-over-behind",
    "lost-cell-0": "--cells 3 --no-ha --seconds 50 --faults none --disaster lost-cell --lose 0",
    "one-restored": "--cells 1 --no-ha --seconds 50 --faults stores --also power_cuts --disaster lost-cell",
}
SETS = {"one": ["one-take-over", "one-rewound"], "three": ["three-lost-cell", "three-sick"], "all": list(RUNS)}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("runs", nargs="+", choices=[*SETS, *RUNS])
parser.add_argument("--seed", default=str(random.randrange(1, 10**5)), help="a new one by default")
parser.add_argument("--allow", nargs="*", default=[], help="checks of known bugs, which are shown and fail nothing")
options = parser.parse_args()


def run(name):
    began, terms = (
        time.time(),
        ["--seed", options.seed, "--rest", "130", "--allow", *options.allow, *RUNS[name].split()],
    )
    words = [sys.executable, Path(__file__).with_name("load.py"), *terms]
    done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    took = time.time() - began
    print(f"== {name}, seed {options.seed}: exit {done.returncode} after {took:.0f} s\n{done.stdout}", flush=True)
    return done.returncode


with ThreadPoolExecutor(2) as pool:
    codes = list(pool.map(run, [name for word in options.runs for name in SETS.get(word, [word])]))
sys.exit(1 if 1 in codes else 2 * any(codes))
