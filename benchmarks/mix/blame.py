"""Which store and which stage held the model of a real grid up, by the stores' own logs."""

from collections import Counter, defaultdict

from benchmarks.mix import real, real_report
from kestrel.standin import synthetic
from kestrel.standin.pacing import Stage

BUSIEST, CAUSES = 4, 5
INBOUND = (Stage.UPLOAD, Stage.PULLING)


def rooflines(ledger):
    """What the busiest stores used of their links and disks in the measured time."""
    shape, rows = ledger.scenario.shape, []
    for rank, store in enumerate(ledger.scenario.stores, 1):
        link, used, streams = real.link_of(shape, rank), Counter(), 0
        for stage, began, ended, name in ledger.stores[store].spans:
            if (within := min(ended, shape.window.stop) - max(began, shape.window.start)) > 0:
                used[stage] += _size(name) * within / (ended - began) / shape.duration * (stage != Stage.QUEUEING)
                streams += within / shape.duration * (stage in (Stage.PULLING, Stage.WITHIN))
        parts = sum(map(used.__getitem__, INBOUND)) / link, used[Stage.SENDING] / link
        parts += (used.total() / (real.DISKS_A_LINK * link),)
        text = "{} used {:.0%} of its link in, {:.0%} out and {:.0%} of its disks".format(store, *parts)
        rows.append((max(parts), f"{text}, and ran {streams:.0f} copies at once."))
    return [text for _, text in sorted(rows, reverse=True)[:BUSIEST]]


def culprits(ledger):
    spans = defaultdict(list)
    for store, evidence in ledger.stores.items():
        for stage, began, ended, name in evidence.spans:
            spans[name].append((began, ended, stage, store))
    for kind, late in real_report.late_files(ledger):
        causes = Counter(worst_stage(sorted(spans[name]), _size(name), began, ended) for name, began, ended in late)
        if causes:
            most = "; ".join(f"{count:,} {cause}" for cause, count in causes.most_common(CAUSES))
            yield f"Of {len(late):,} late {kind}: {most}."


def worst_stage(spans, size, began, ended):
    """The one that lost most time. While no store works on the file, it waits for Kestrel or for a round trip."""
    lost, now, last = Counter(), began, "for Kestrel to begin"
    for first, end, stage, store in spans:
        if first < ended and end > began:
            lost[f"before {store} was {stage}"] += max(0, first - now)
            lost[f"while {store} was {stage}"] += min(end, ended) - max(first, began) - _least(stage, size)
            now, last = max(now, end), f"after {store} was {stage}"
    lost[last] += max(0, ended - now)
    return lost.most_common(1)[0][0]


def _least(stage, size):
    if stage == Stage.QUEUEING:
        return 0
    return size / (real.SUMMING if stage in (Stage.SUMMING, Stage.SYNCING) else real.STREAM)


def _size(name):
    return synthetic.facts(name)[0] if name else 0
