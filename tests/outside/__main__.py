"""Records users' calls and the stores' bytes amid faults, and judges the record. Exits with 1 on a breach."""

import argparse
import os
import sys
from collections import Counter
from pathlib import Path

from tests.outside.checks import judge
from tests.outside.reach import reached
from tests.outside.record import load
from tests.outside.run import run

parser = argparse.ArgumentParser("python -m tests.outside", description=__doc__)
parser.add_argument("folder", type=Path, help="a new one, for the record and the logs")
parser.add_argument("--judge", action="store_true", help="only judge the record that is there")
parser.add_argument("--seed", type=int, default=1, help="of the faults")
parser.add_argument("--seconds", type=int, default=90)
parser.add_argument("--users", type=int, default=16)
parser.add_argument("--cells", type=int, default=3)
parser.add_argument("--ha", action="store_true", help="three nodes in each cell")
parser.add_argument("--add-cell", action="store_true", help="amid the faults")
parser.add_argument("--take-over", action="store_true", help="one deployed cell loses two of its three nodes")
parser.add_argument("--real", action="store_true", help="one store is XRootD, and one is S3")
parser.add_argument("--power-cuts", action="store_true", help="at a store that takes uploads")
parser.add_argument("--endings", action="store_true", help="add lifetimes, moves, erasures, losses and stale dumps")
parser.add_argument("--synced", action="store_true", help="one store is XRootD, whose disk loses power; needs root")
parser.add_argument("--readers", action="store_true", help="they read the witnesses; with --endings, some have rotted")
parser.add_argument("--packed", action="store_true", help="files are packed as soon as they rest, and used again")
parser.add_argument("--upgrade", choices=["last", "next"], help="from the last release, or to one that is made up")
parser.add_argument("--plant", help="a bug from tests/faults/planted/")
parser.add_argument("--spare", nargs="+", default=[], metavar="ROLE", help="pause these, but never kill them")
options = parser.parse_args()
options.folder = options.folder.resolve()
if options.synced and (options.real or options.endings or options.power_cuts):
    parser.error("--synced goes with neither --real, --endings nor --power-cuts")
if options.readers and options.upgrade == "last":
    parser.error("the last release has no readers")

if not options.judge:
    if options.synced and not os.getenv("OWN_MOUNTS"):
        os.execvpe(
            "unshare", ["unshare", "--mount", sys.executable, *sys.orig_argv[1:]], os.environ | {"OWN_MOUNTS": "1"}
        )
    run(options)
record = load(options.folder / "record.jsonl")
print(dict(Counter(entry.op for entry in record)))
print(dict(Counter(f"{entry.kind} {entry.role}" for entry in record if entry.op == "fault")))
verdicts = judge(record)
for promise, (cases, breaches) in verdicts.items():
    print(f"{'BREACHED' if breaches else 'held':9}{promise}: {len(breaches)} of {cases}")
    for breach in breaches[:4]:
        print(f"    {str(breach)[:600]}")
for what, times in (reach := reached(record)).items():
    print(f"{'reached' if times else 'MISSED':9}{what}: {times}")
raise SystemExit(any(breaches for _, breaches in verdicts.values()) or not all(reach.values()))
