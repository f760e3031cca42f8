"""Records users' calls and the stores' bytes amid faults, and judges the record. Exits with 1 on a breach."""

import argparse
from collections import Counter
from pathlib import Path

from tests.outside.checks import judge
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
parser.add_argument("--spare", nargs="+", default=[], metavar="ROLE", help="pause these, but never kill them")
options = parser.parse_args()
options.folder = options.folder.resolve()

if not options.judge:
    run(options)
record = load(options.folder / "record.jsonl")
print(dict(Counter(entry.op for entry in record)))
print(dict(Counter(f"{entry.kind} {entry.role}" for entry in record if entry.op == "fault")))
verdicts = judge(record)
for promise, (cases, breaches) in verdicts.items():
    print(f"{'BREACHED' if breaches else 'held':9}{promise}: {len(breaches)} of {cases}")
    for breach in breaches[:4]:
        print(f"    {str(breach)[:600]}")
raise SystemExit(any(breaches for _, breaches in verdicts.values()))
