"""Prints a verdict, the faults by kind, and what each fault cost."""

from collections import Counter, defaultdict
from itertools import pairwise
from statistics import mean

from tests.faults.record import NEVER
from tests.faults.schedule import BLACKOUT, KINDS
from tests.faults.session import ONCE

WRITES = ("upload", "add rule", "create")
LATE_SECONDS = 2
LATE_SHARE = 0.1


def left_out(history):
    return ", ".join(sorted(KINDS - {fault.kind for fault in history.faults}))


def print_verdict(history, verdict):
    parts = defaultdict(Counter)
    for fault in history.faults:
        if fault.kind != BLACKOUT or fault.detail in (None, "catalogue-1"):  # In a local run, all three record it.
            parts[fault.kind][fault.part] += 1
    print(f"{sum(counts.total() for counts in parts.values())} faults")
    for kind, counts in sorted(parts.items()):
        print(f"{counts.total():>9} {kind}: {', '.join(f'{part} {count}' for part, count in sorted(counts.items()))}")
    print(f"Left out: {left_out(history)}")
    done = Counter(event.op for event in history.events if event.outcome == "ok")
    calls = [call for calls in history.calls.values() for call in calls]
    print(f"{len(calls):,} calls, {sum(bool(call.failed_tries) for call in calls):,} of them repeated")
    tries = Counter(how for call in calls for how in call.failed_tries)
    given_up = sum(call.given_up < NEVER for call in calls)
    print(f"{given_up:,} were never answered. The tries that failed: {dict(tries.most_common())}")
    print(f"At the stores: {dict(done)}. Damage: {dict(Counter(damage.how for damage in history.damage))}")
    cut_off = sum(event.op == "copy" and event.outcome != "ok" and bool(event.bytes) for event in history.events)
    print(f"{cut_off:,} copies were cut off after their first bytes")
    if postponed := history.postponed & history.files.keys():
        print(f"{len(postponed):,} files were in use while a catalogue's clock was hours ahead: their timers still run")
    print(f"{'cases':>9} breaches")
    for promise, count in sorted(verdict.cases.items()):
        print(f"{count:>9} {len(verdict.breaches.get(promise, [])):>8} {promise}")
    for promise, count in sorted(verdict.excused.items()):
        print(f"{count:>9} went with the lost cell: {promise}")
    for promise, complaints in verdict.breaches.items():
        print(f"\nBREACH of: {promise}", *(f"  {complaint[:1500]}" for complaint in complaints[:3]), sep="\n")


def print_costs(history):
    """For a run with one fault at a time."""
    calls = [call for op, each in history.calls.items() for call in each if op not in ("get", "put", ONCE)]
    acknowledged = [call.answered for op in WRITES for call in history.calls[op] if call.done]
    copied = [event.time for event in history.events if event.op == "copy" and event.outcome == "ok"]
    late = _late_seconds(history)
    faults = sorted(history.faults, key=lambda fault: fault.began)
    span = max(acknowledged) - min(acknowledged)
    print(f"Each second: {len(history.calls['upload']) / span:.0f} uploads, {len(copied) / span:.0f} copies")
    print(
        "| Fault | No write acknowledged | Slowest call | No copy finished | Late copies until | In step again after |"
    )
    for fault, following in pairwise([*faults, None]):
        start, end = fault.began, fault.began + fault.seconds
        slowest = max(call.answered - call.sent for call in calls if start - 1 <= call.sent < end)
        behind = [second + 1 - start for second in late if start <= second < (following.began if following else end)]
        figures = [_silence(acknowledged, start, end), slowest, _silence(copied, start, end), max(behind, default=0)]
        figures += [history.rejoined[start]] if start in history.rejoined else []
        print(f"| {fault.kind} {fault.part} |", *(f"{figure:.1f} s |" for figure in figures))


def _silence(moments, start, end):
    """A silence that outlasts the fault counts in full."""
    after = min((m for m in moments if m >= end), default=end)
    return max(b - a for a, b in pairwise([start, *sorted(m for m in moments if start < m < end), after]))


def _late_seconds(history):
    """The seconds in which many of the uploads' second copies arrived late. Rates are too uneven to judge by."""
    lateness = defaultdict(list)
    for file in history.files.values():
        rules = [rule for did in history.parents[file.name] for rule in history.rules_on[did] if rule.lifetime]
        for rule in (rule for rule in rules if rule.accepted < file.verified):
            arrived = min((copy.written for copy in file.copies if copy.store in rule.stores), default=NEVER)
            if -NEVER < arrived < rule.until:
                lateness[int(arrived)].append(arrived - file.verified > LATE_SECONDS)
    return [second for second, flags in lateness.items() if mean(flags) >= LATE_SHARE]
