"""The whole check, from a checkout's root:  .venv/bin/python PATH/check.py [--seed N] [RUN...]

Two runs go at once. Exits with 0 for no breach, 1 for a breach, and 2 if a run failed. See COVERAGE.md.
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RUNS = {
    "three": "--cells 3 --no-ha --seconds 70 --faults stores --also clocks power_cuts --disaster lost-cell --lose 2",
    "one": "--cells 1 --seconds 130 --faults all --also clocks disks power_cuts floods --disaster take-over-vouched",
    "three-sick": "--cells 3 --seconds 110 --faults all --also clocks disks power_cuts",
    "three-take-over": "--cells 3 --seconds 60 --faults light --disaster take-over --trust",
    "three-behind": "--cells 3 --seconds 50 --faults none --disaster take-over-behind",
    "one-behind": "--cells 1 --seconds 60 --faults light --disaster take-over-behind",
    "lost-cell-0": "--cells 3 --no-ha --seconds 50 --faults none --disaster lost-cell --lose 0",
    "one-restored": "--cells 1 --no-ha --seconds 50 --faults stores --also power_cuts --disaster lost-cell",
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("runs", nargs="*", default=["three", "one"], help=f"all, or some of: {' '.join(RUNS)}")
parser.add_argument("--seed", default="1")
options = parser.parse_args()


def run(name):
    began, words = (
        time.time(),
        [
            sys.executable,
            Path(__file__).with_name("load.py"),
            "--seed",
            options.seed,
            "--rest",
            "130",
            *RUNS[name].split(),
        ],
    )
    done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(f"== {name}: exit {done.returncode} after {time.time() - began:.0f} s\n{done.stdout}", flush=True)
    return done.returncode


with ThreadPoolExecutor(2) as pool:
    codes = list(pool.map(run, RUNS if options.runs == ["all"] else options.runs))
sys.exit(1 if 1 in codes else 2 * any(codes))
