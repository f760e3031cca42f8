"""What the load, the stores and the catalogue know of the copies that were overdue at the end. It is printed last."""

from collections import Counter, defaultdict
from datetime import datetime

from benchmarks.mix.records import NEVER
from benchmarks.mix.scenario import OLDEST

RULES_SHOWN, WIDTH = 3, 420
TASKS = """SELECT job::text, attempts, left(error, 80) AS error, (SELECT name FROM stores WHERE id = blamed) AS blamed
    FROM tasks, did_named(%s, %s) d WHERE d.id = ANY(files)"""


def account_of(ledger, cluster, start):
    end = ledger.scenario.shape.window.stop
    if not (overdue := sorted((w for w in ledger.copies if w.due + OLDEST < end <= w.done), key=lambda w: w.due)):
        return
    by_rule = defaultdict(list)
    for work in overdue:
        by_rule[work.rule].append(work)
    absent = [work for work in overdue if work.came == NEVER]
    yield (
        f"{len(overdue):,} copies of {len(by_rule):,} rules are overdue, due from {overdue[0].due:.1f} to "
        f"{overdue[-1].due:.1f} s. {len(absent):,} never came. Rules to {_most(rule.store for rule in by_rule)}; "
        f"from {_most(rule.source or 'the background' for rule in by_rule)}."
    )
    for rule, works in list(by_rule.items())[:RULES_SHOWN]:
        last = max(works, key=lambda work: work.came)
        yield f"  {_rule(ledger, rule, works)} {_file(cluster, rule, last, start)}"[:WIDTH]


def _most(stores):
    return ", ".join(f"{store} {count:,}" for store, count in Counter(stores).most_common(3))


def _rule(ledger, rule, works):
    came = [work.came for work in works if work.came < NEVER]
    return (
        f"{rule.source or 'Any'} to {rule.store}, accepted {ledger.seen.accepted[rule.id]:.1f}, complete "
        f"{rule.complete:.1f}, ended {rule.expires:.1f}: {len(came)} of {len(works)} came"
        + (f", by {max(came):.1f}." if came else ".")
    )


def _file(cluster, rule, work, start):
    events = [
        f"{event['kind'].partition('.')[2]} {event['store'] or ''} "
        f"{datetime.fromisoformat(event['at']).timestamp() - start:.1f}"
        for name in (work.name, rule.dataset)
        for event in cluster.client.stream("GET", f"/v1/history/{rule.scope}/{name}")
        if (name == work.name and event["store"] in (rule.store, rule.source or rule.store))
        or (name != work.name and event["rule"] == rule.id)
    ]
    tasks = [tuple(task.values()) for task in cluster.sql(TASKS, [rule.scope, work.name])]
    return f"Its last file, and then itself: {', '.join(events)}. Tasks: {tasks or 'none'}."
