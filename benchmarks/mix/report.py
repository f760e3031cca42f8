"""The conditions under which a K counts, each with its figure."""

import math
import tempfile
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime
from typing import NamedTuple

from benchmarks.mix import cells
from benchmarks.mix.machine import OTHERS
from benchmarks.mix.records import NEVER
from benchmarks.mix.scenario import COPIES, OLDEST, RULE_LIMIT, SMALL

UPLOAD_LIMIT, LOOKUP_LIMIT, LAG_LIMIT = 2, 0.05, 0.05
SAVING_LIMIT = 5  # For an upload that only a copy at a second site can save.
SLOWEST_LOOKUP = 0.5  # While something is killed.
MOST_FAILED = 0.001
LEAST_DONE = 0.9  # Of the work due in the measured time. In five minutes, the last 30 s may be unfinished.
BESIDES_KESTREL = {"store": "stand-ins", "load": "load", OTHERS: OTHERS}
EXAMPLES = 5
HISTORIES = 1000  # For each kind of report. Each is a call.


class Condition(NamedTuple):
    name: str
    met: bool
    figure: str
    gist: str = ""  # The figure, for the summary.

    @property
    def verdict(self):
        return "pass" if self.met else "MISS"

    def __str__(self):
        return f"{self.verdict}  {self.name:<42}{self.figure}"


def conditions(ledger):
    scenario, seen = ledger.scenario, ledger.seen
    shape, window, big = scenario.shape, scenario.shape.window, scenario.big_rule
    yield of_load(seen)
    if "rules" not in shape.without:
        small = small_rules(ledger, window)
        yield _prompt("small rules OK within 5 s", small.values(), RULE_LIMIT)
        sharing = [delay for rule, delay in small.items() if (rule.account, rule.store) == (big.account, big.store)]
        if sharing or not shape.departures():
            yield _prompt("  with the big rule's account and store", sharing, RULE_LIMIT)
    if "uploads" not in shape.without:
        limit = SAVING_LIMIT if shape.settling else UPLOAD_LIMIT
        yield _prompt(f"uploads available within {limit} s", _uploads(ledger, window), limit)
    yield from of_calls(ledger)
    if not {"uploads", "rules"} <= set(shape.without):
        for noun, works in (("copies", ledger.copies), ("deletions", ledger.deletions)):
            if noun == "copies" or not shape.settling:
                yield keeping_up(noun, works, window)
                yield _none_old(noun, works, window)
    if "losses" not in shape.without:
        yield _none_old("repairs", ledger.repairs, window)
    yield from of_promises(ledger)


def of_load(seen):
    return _prompt("load sent within 50 ms of its time", seen.lags, LAG_LIMIT)


def of_calls(ledger):
    seen, shape, window = ledger.seen, ledger.scenario.shape, ledger.scenario.shape.window
    if "lookups" not in shape.without:
        yield _prompt("look-ups within 50 ms", _lookups(ledger, window), LOOKUP_LIMIT)
    yield _rare("under 0.1% of calls fail", seen.measured.failures.total(), seen.measured.calls)
    yield _rare("  in the warm-up too", seen.warm_up.failures.total(), seen.warm_up.calls)
    if early := [*small_rules(ledger, range(window.start)).values(), *_uploads(ledger, range(window.start))]:
        yield _rare("under 0.1% of warm-up work never ends", early.count(NEVER), len(early))


def of_kills(ledger):
    seen = ledger.seen
    failed = seen.measured.failures.total()
    yield Condition("no call fails for a kill", not failed, f"{failed:,} of {seen.measured.calls:,}")
    if "lookups" not in ledger.scenario.shape.without:
        slowest = max(_lookups(ledger, ledger.scenario.shape.window), default=NEVER)
        yield Condition("no look-up takes over 0.5 s", slowest <= SLOWEST_LOOKUP, f"the slowest took {slowest:.3f} s")


def of_promises(ledger):
    seen = ledger.seen
    if "big" not in ledger.scenario.shape.without:
        yield _big_rule(ledger)
    read = sum(evidence.read for evidence in ledger.stores.values())
    figure = f"{len(ledger.breaches):,} breaches; {read:,} files read, {len(seen.sightings):,} listings traced"
    yield Condition("promises kept at the stores", not ledger.breaches, figure, f"{len(ledger.breaches):,} breaches")


def _rare(name, failed, tried):
    return Condition(name, failed < MOST_FAILED * tried, f"{failed:,} of {tried:,}")


def small_rules(ledger, seconds):
    return {
        rule: ledger.seen.ok_at.get(rule.id, NEVER) - rule.at
        for rule in ledger.scenario.rules
        if rule.files <= SMALL and int(rule.at) in seconds and not ledger.scenario.needs_hung(rule)
    }


def _uploads(ledger, seconds):
    return [
        upload.available - upload.due
        for upload in ledger.seen.uploads
        if int(upload.due) in seconds and ledger.rules[upload.rule].source != ledger.scenario.hung
    ]


def _lookups(ledger, seconds):
    return [delay for second in seconds for delay in ledger.seen.lookups[second]]


def _percentile(ordered, share):
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else NEVER


def _time(seconds):
    return "never" if seconds == NEVER else f"{seconds:.2f} s" if seconds >= 1 else f"{seconds * 1000:.1f} ms"


_PERCENTILES = (("median", 0.5), ("p99", 0.99), ("worst", 1))


def spread(ordered, percentiles=_PERCENTILES):
    return ", ".join(f"{label} {_time(_percentile(ordered, share))}" for label, share in percentiles)


def _prompt(what, delays, limit):
    ordered = sorted(delays)
    timely = bisect_left(ordered, limit) / max(1, len(ordered))
    name = what if what.startswith(" ") else f"99% of {what}"
    figure = f"{timely:.2%} of {len(ordered):,}; {spread(ordered)}"
    return Condition(name, _percentile(ordered, 0.99) < limit, figure, spread(ordered, _PERCENTILES[:2]))


def _within(times, seconds):
    return sum(seconds.start <= time < seconds.stop for time in times)


def keeping_up(noun, works, window):
    due, done = _within((work.due for work in works), window), _within((work.done for work in works), window)
    figure = f"{done / len(window):,.1f} a second in the stores' logs, of {due / len(window):,.1f} due"
    return Condition(f"{noun} keep up", done >= LEAST_DONE * due > 0, figure, f"{done / max(1, due):.0%}")


def _none_old(noun, works, window):
    ages = [window.stop - work.due for work in works if work.due < window.stop <= work.done]
    took = sorted(work.done - work.due for work in works if window.start <= work.done < window.stop)
    figure = f"{len(ages):,} unfinished" + (f", the oldest {_time(max(ages))}" if ages else "")
    figure += f"; {len(took):,} done" + (f": {spread(took)}" if took else "")
    gist = f"oldest {max(ages, default=0):.1f} s"
    return Condition(f"no {noun} over 30 s old at the end", max(ages, default=0) <= OLDEST, figure, gist)


def _big_rule(ledger):
    shape, progress = ledger.scenario.shape, ledger.seen.big_progress
    name = "the big rule runs, and adds a tenth"
    if failures := ledger.seen.big_failures:
        return Condition(name, False, f"stating it failed {len(failures)} times: {failures[0]}")
    if len(progress) < 2:
        return Condition(name, False, "its progress could not be read")
    rate = min(progress[1] - progress[0], _within(ledger.big_copies, shape.window)) / shape.duration
    share, running = rate / (COPIES * shape.k), progress[1] < shape.big
    figure = f"{rate:,.1f} verified copies a second, adding {share:.0%}; {progress[1]:,} of {shape.big:,} at the end"
    gist = f"adds {share:.0%}" if running else "ended"
    return Condition(name, running and share >= 0.1, figure + ("" if running else ", so it needs more files"), gist)


def timeline(ledger, step=10):
    yield " second  copies/s   big/s  deleted/s   p99 of    rules    uploads   look-ups"
    done = [work.done for work in ledger.copies], ledger.big_copies, [work.done for work in ledger.deletions]
    copies, big, deleted = (Counter(time // step for time in times) for times in done)
    for number in range((ledger.scenario.shape.end - RULE_LIMIT) // step):
        seconds = range(number * step, number * step + step)
        delays = small_rules(ledger, seconds).values(), _uploads(ledger, seconds), _lookups(ledger, seconds)
        worst = "".join(f"{_time(_percentile(sorted(some), 0.99)) if some else '':>11}" for some in delays)
        rates = f"{copies[number] / step:>10,.0f}{big[number] / step:>8,.0f}{deleted[number] / step:>11,.0f}"
        yield f"{seconds.start:>7}{rates}       {worst}"


def _encore(ledger):
    shape = ledger.scenario.shape
    seconds = range(first := shape.window.stop + RULE_LIMIT, first + shape.encore)
    kinds = ("small rules", small_rules(ledger, seconds).values()), ("uploads", _uploads(ledger, seconds))
    for what, delays in (*kinds, ("look-ups", _lookups(ledger, seconds))) if seconds else ():
        done = sorted(delay for delay in delays if delay < NEVER)
        yield (
            f"From {seconds.start} to {seconds.stop} s, {what}: {spread(sorted(delays), _PERCENTILES[:2])}; "
            f"{len(delays) - len(done):,} of {len(delays):,} never, the rest within {_time(_percentile(done, 1))}."
        )


def reports(ledger, client, start):
    """Counts them by kind, with examples. All go into a file with their evidence, since the catalogue will go."""
    if ledger.wasted:
        yield f"{ledger.wasted:,} copies arrived whole, and were given up."
    kinds = defaultdict(list)
    for verdict, some in (("Breach", ledger.breaches), ("No breach", ledger.cleared)):
        for each in some:
            kinds[f"{verdict}: {each.kind}"].append(each)
    if not kinds:
        return
    with tempfile.NamedTemporaryFile("w", prefix="kestrel-mix-reports-", suffix=".txt", delete=False) as file:
        for kind, some in kinds.items():
            yield f"{kind}: {len(some):,}"
            for number, each in enumerate(some):
                lines = [f"  {each.text}", *(f"    {stay}" for stay in each.stays)]
                if each.rule and number < HISTORIES:
                    lines += _history(each.rule, each.name, client, start)
                print(kind, *lines, sep="\n", file=file)
                if number < (EXAMPLES if kind.startswith("Breach") else 1):
                    yield from (f"{line:.400}" for line in lines)
    yield f"Every report is in {file.name}."


def suspects(ledger, client):
    """For a run that missed: the stores of the work that is overdue, and what Kestrel says is wrong."""
    end = ledger.scenario.shape.window.stop
    for noun, works in (("copies", ledger.copies), ("deletions", ledger.deletions)):
        overdue = [work for work in works if work.due + OLDEST < end <= work.done]
        for place, word in enumerate(("at", "from")):
            counts = Counter(store for work in overdue for store in work.stores[place : place + 1] if store)
            if most := ", ".join(f"{count:,} {word} {store}" for store, count in counts.most_common(EXAMPLES)):
                yield f"Of {len(overdue):,} overdue {noun}: {most}."
    for problem in client.get("/v1/status").get("problems", ()):  # other.py may time a version that has none.
        for case in problem["cases"][:EXAMPLES]:
            yield f"Kestrel reports {problem['kind']}. {case['subject']}: {case['detail']:.300}"


def _history(rule, name, client, start):
    """Kestrel's side of the story, which excuses nothing."""
    for event in client.stream("GET", f"/v1/history/{rule.scope}/{name}"):
        if event["store"] == rule.store or event["rule"] == rule.id:
            at = datetime.fromisoformat(event["at"]).timestamp() - start
            yield f"    {at:8.2f} s  {event['kind']}  {event['detail'] or ''}"


def summary(ledger, machines, verdicts):
    shape = ledger.scenario.shape
    yield ""
    for when, tally in ((" in the warm-up", ledger.seen.warm_up), ("", ledger.seen.measured)):
        yield from (f"Failed {count:,} times{when}: {why}" for why, count in tally.failures.most_common(EXAMPLES))
    for machine in machines:
        yield from (f"{program} was restarted {count} times." for program, count in machine.restarts.items())
    offered = (_within((work.due for work in ledger.copies), shape.window) + ledger.left_out) / shape.duration
    yield (
        f"The mix asked for {offered:,.1f} copies a second, of which {ledger.left_out / shape.duration:,.1f} needed "
        f"the hung store and are left out. The load opened {ledger.seen.connections:,} connections."
    )
    yield from _encore(ledger)
    yield from cells.table(machines, shape.duration)
    yield from _in_short(ledger, machines, verdicts)


def _in_short(ledger, machines, verdicts):
    """It comes last, and stays under 1,900 characters."""
    shape = ledger.scenario.shape
    yield "\nIn short:"
    yield from (f"{each.verdict} {each.name}: {each.gist or each.figure}" for each in verdicts)
    cpu = sum((Counter(machine.cpu) for machine in machines), Counter())
    roles = sorted(cpu, key=lambda role: (role in BESIDES_KESTREL, -cpu[role]))
    yield "Cores: " + ", ".join(f"{BESIDES_KESTREL.get(role, role)} {cpu[role] / shape.duration:.2f}" for role in roles)
    yield from _cost_of_a_deletion(ledger, sum((Counter(machine.tally) for machine in machines), Counter()))
    files, cores = ledger.scenario.files, sum(m.cores for m in machines)
    outcome = ("for large files " * shape.large + "on the real grid " * shape.real) + (
        "holds" if all(v.met for v in verdicts) else "is missed"
    )
    yield f"K = {shape.k:g} {outcome} on {cores} cores with {files:,} files in the catalogue."
    if departures := shape.departures():
        yield f"This run is below the specification, so its K does not count: {'; '.join(departures)}."
    mix, big = _within((work.done for work in ledger.copies), shape.window), _within(ledger.big_copies, shape.window)
    own = 1000 * sum(seconds for role, seconds in cpu.items() if role not in BESIDES_KESTREL)
    each = f", {own / (mix + big):.3f} ms CPU/copy" if mix + big else ""
    yield f"{(mix + big) / shape.duration:.1f} copies/s ({big / shape.duration:.1f} of them the big rule's){each}"
    yield f"{own / shape.duration / shape.k:.1f} ms of CPU for K = 1 (Kestrel and its catalogue)"


def _cost_of_a_deletion(ledger, tally):
    """All of the stores' work but bringing each file in, and one HEAD to check it. Pings and repairs add a little."""
    deletions = _within((work.done for work in ledger.deletions), ledger.scenario.shape.window)
    if deletions and tally:
        written, read = (tally.pop(what, 0) / deletions for what in ("written", "read"))
        tally["HEAD"] -= tally.pop("arrivals", 0)
        calls = [f"{count / deletions:.2f} {method}" for method, count in tally.most_common() if count > deletions / 50]
        yield f"A deletion costs the stores {', '.join(calls)}; {written:,.0f} B written, {read:,.0f} B read."
