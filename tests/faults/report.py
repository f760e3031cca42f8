"""Prints a verdict, the faults by kind, and what each fault cost."""

from collections import Counter, defaultdict
from statistics import median

from tests.faults.record import NEVER

WRITES = ("upload", "add rule", "create")
FULL_RATE = 0.8
WINDOW_SECONDS = 2


def print_verdict(history, verdict):
    parts = defaultdict(Counter)
    for fault in history.faults:
        parts[fault.kind][fault.part] += 1
    print(f"{len(history.faults)} faults")
    for kind, counts in sorted(parts.items()):
        print(f"{counts.total():>9} {kind}: {', '.join(f'{part} {count}' for part, count in sorted(counts.items()))}")
    done = Counter(event.op for event in history.events if event.outcome == "ok")
    calls = [call for calls in history.calls.values() for call in calls]
    print(f"{len(calls):,} calls, {sum(bool(call.failed_tries) for call in calls):,} of them repeated")
    print(f"At the stores: {dict(done)}. Damage: {dict(Counter(damage.how for damage in history.damage))}")
    print(f"{'cases':>9} breaches")
    for promise, count in sorted(verdict.cases.items()):
        print(f"{count:>9} {len(verdict.breaches.get(promise, [])):>8} {promise}")
    for promise, complaints in verdict.breaches.items():
        print(f"\nBREACH of: {promise}", *(f"  {complaint[:1500]}" for complaint in complaints[:3]), sep="\n")


def print_costs(history):
    """For a run with one fault at a time."""
    calls = [call for op, each in history.calls.items() for call in each if op not in ("get", "put")]
    acknowledged = sorted(call.answered for op in WRITES for call in history.calls[op] if call.done)
    copies = [event.time for event in history.events if event.op == "copy" and event.outcome == "ok"]
    faults = sorted(history.faults, key=lambda fault: fault.began)
    seconds = range(int(faults[0].began), int(faults[-1].began))
    by_second = Counter(map(int, copies))
    usual = median(by_second[second] for second in seconds)
    print(f"Usually {usual} copies a second; {len(history.calls['upload']) / len(seconds):.0f} uploads a second")
    print("| Fault | No write acknowledged | Slowest call | Calls over 1 s | Copies at full rate after |")
    for fault in faults:
        start, end = fault.began, fault.began + fault.seconds
        moments = [start, *(moment for moment in acknowledged if start < moment < end), end]
        silence = max(later - earlier for earlier, later in zip(moments, moments[1:], strict=False))  # noqa: RUF007
        waits = [call.answered - call.sent for call in calls if start - 1 <= call.sent < end]
        slowest = max(waits)
        print(
            f"| {fault.kind} {fault.part} | {silence:.1f} s | {'failed' if slowest == NEVER else f'{slowest:.1f} s'} "
            f"| {sum(wait > 1 for wait in waits) / len(waits):.1%} | {_recovery(copies, usual, start, end):.0f} s |"
        )


def _recovery(copies, usual, start, end):
    """Until the end of the last whole second of the first stretch in which copies ran below the full rate."""
    counts = Counter(int(moment - start) for moment in copies if start <= moment < end + 20)
    slow = [s for s in range(int(end - start) + 18) if counts[s] + counts[s + 1] < WINDOW_SECONDS * FULL_RATE * usual]
    second = min(slow, default=NEVER)
    if second > 5:
        return 0
    while second in slow:
        second += 1
    return second
