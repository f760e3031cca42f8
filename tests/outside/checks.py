"""Each check yields its cases, as (the promise, whether it held, the evidence)."""

from collections import Counter, defaultdict
from math import inf

from tests.outside.facts import Facts, did_at
from tests.outside.users import path_in

PAUSE_TAKES = 5  # "Within a few seconds."
READS_TAKE = 180


def _listings(f):
    """Each look-up, the DIDs that it asked for, and (DID, row, places) for each row of its answer."""
    for call in f.done["look up"]:
        rows = [(row["did"], row, [(s["store"], s["url"]) for s in row["sources"]]) for row in call.answer]
        yield call, call.body["dids"], rows
    for call in f.done["replicas"]:
        rows = [(f"ann:{row['name']}", row, [(p["rse"], url) for url, p in row["pfns"].items()]) for row in call.answer]
        yield call, [f"ann:{did['name']}" for did in call.body["dids"]], rows


def replicas(f):
    for call, asked, rows in _listings(f):
        shown = sorted((did, row["bytes"], row["adler32"]) for did, row, _ in rows)
        yield "A look-up has just its files", shown == sorted((did, *f.files[did]) for did in asked), call
        for did, row, places in rows:
            harmed = any(copy.damaged < call.ended for copy in f.copies[did])
            yield "A confirmed file has a replica", places or row.get("rses") or harmed, (call.began, row)
            held = {(copy.store, copy.path) for copy in f.held(did, call.began, call.ended)}
            for store, url in places:
                yield "A listed replica is at its store", (store, path_in(url)) in held, (call.began, store, did)
    for read in (read for read in f.all["read"] if read.reply == 200):
        harmed = any(copy.path == read.path and copy.damaged < read.ended for copy in f.copies[read.did])
        yield "A read gives the file's bytes", read.adler32 == f.files[read.did][1] or harmed, read


def memory(f):
    for call in f.done["list"]:
        shown = Counter(f"ann:{row['name']}" for row in call.answer)
        right = Counter(f.confirmed_in(call.dataset, call.began)) <= shown <= Counter(f.members[call.dataset])
        yield "A dataset lists its files once", right, call
    for call in f.done["progress"]:
        for rule in map(f.rules.get, {*call.body["ids"], *call.answer}):
            ended = rule.removed <= call.began and call.ended < rule.undo_began
            if rule.accepted == inf or ended or rule.id not in call.body["ids"]:
                yield "A removed or refused rule is not shown", rule.id not in call.answer, (call.began, rule)
            elif call.ended < rule.removal_began or rule.back <= call.began:
                yield "An acknowledged rule is shown", rule.id in call.answer, (call.began, rule)


def states(f):
    closing = {call.dataset: call.began for call in f.all["close"]}
    for call, rule, state in f.states():
        if state["complete"]:
            right = state["state"] == "OK" and closing.get(rule.dataset, inf) < call.ended
            yield "Complete means OK and closed", right, (call.began, rule)
        if state["state"] == "OK":
            dids = f.confirmed_in(rule.dataset, call.began)
            yield "OK counts every file", state["ok"] >= len(dids) * rule.copies, (call.began, call.ended, state, rule)
            for did in dids:
                stores = {copy.store for copy in f.held(did, call.began, call.ended)} & rule.allowed(call.began)
                yield "OK means that the copies exist", len(stores) >= rule.copies, (call.began, did, rule)


def _met(f):
    """By dataset: each rule that was seen complete, with the time until which it lived, and since when."""
    met = defaultdict(dict)
    for call, rule, state in f.states():
        if state["complete"]:
            met[rule.dataset].setdefault((rule.id, inf if rule.back <= call.began else rule.removal_began), call.ended)
    return met


def freshness(f):
    """Rucio's form names a replica even while its store is down."""
    met, dataset_of = _met(f), {did: dataset for dataset, dids in f.members.items() for did in dids}
    for call, row in [(one, row) for one in f.done["replicas"] for row in one.answer]:
        did = f"ann:{row['name']}"
        for (id_, end), since in met[dataset_of.get(did)].items():
            if since < call.began and call.ended < end and all(call.ended < c.damaged for c in f.copies[did]):
                shown = {*row["rses"]} & (rule := f.rules[id_]).allowed(0)
                yield "A look-up shows the copies of a rule that was OK", len(shown) >= rule.copies, (call, rule)


def power_cuts(f):
    for cut in (fault for fault in f.all["fault"] if fault.kind == "power cut"):
        for did in (did for did, at in f.confirmed.items() if at <= cut.ended and did not in f.doomed):
            if any(cut.began <= copy.damaged <= cut.ended for copy in f.copies[did]):
                left = [copy for copy in f.held(did, cut.ended, cut.ended) if copy.damaged > cut.ended]
                yield "A confirmed file survives a power cut", left, (cut.began, f.confirmed[did], f.copies[did])


def upgrades(f):
    for upgrade in f.all["upgraded"]:
        yield "An upgrade ends, with no older process", upgrade.finalised and upgrade.running == [upgrade.to], upgrade


def deletions(f):
    """A rule's replicas are known to be locked once it has been seen complete. A rebalance is no excuse."""
    met = _met(f)
    for dataset, did in ((dataset, did) for dataset, dids in f.members.items() for did in dids):
        for gone in (c for c in f.held(did, 0, inf) if f.confirmed.get(did, inf) < c.deleted < inf == c.damaged):
            left = {c.store for c in f.held(did, gone.deleted, gone.until) if c != gone and c.damaged > gone.deleted}
            yield "The last copy stays", left or f.doomed.get(did, inf) <= gone.until, gone
            for (id_, end), since in met[dataset].items():
                stores = (rule := f.rules[id_]).allowed(0)
                if gone.store in stores and since < gone.deleted and gone.until < end:
                    yield "A locked replica stays", len(left & stores) >= rule.copies, (gone, rule)


def erasures(f):
    due = {call.dataset: call.began + call.window for call in f.done["erase"]}
    for call in (call for call in f.all["undo"] if call.ended < due[call.dataset]):
        yield "An undo within the window works", call.status == 200 and call.answer["cancelled"], call
    found = {did_at(one.path) for one in f.all["found"] if one.path not in f.clients_paths}
    for did in f.doomed:
        yield "An erased file's bytes go", did not in found, did


def audits(f):
    """A dump that took a listed file for dark would show among the deletions."""
    deleted = {(one.store, one.path): one.ended for one in f.all["deleted"]}
    for dark in f.all["planted"]:
        gone = deleted.get((dark.store, dark.path), inf)
        yield "A dark file goes", gone < inf, dark
        dumps = [
            d for d in f.all["dump"] if d.store == dark.store and dark.path in d.paths and d.taken + d.grace < gone
        ]
        apart = any(first.taken + first.grace <= second.taken for first in dumps for second in dumps)
        yield "A dark file needs two dumps, past their grace", apart or gone == inf, (gone, dark)
    damaged = {(one.store, did_at(one.path)) for one in f.all["damaged"]}
    for loss in (loss for call in f.done["losses"] for loss in call.answer):
        yield "Only a damaged replica is called lost", (loss["store"], loss["did"]) in damaged, loss


def pauses(f):
    """The one copy that saves an upload goes on, and so does one of a file that has lost a replica."""
    settling = {entry.store for entry in f.all["settles"]}
    resumed = {call.rule: call.began for call in f.all["resume"]}
    for call in f.done["pause"]:
        rule = f.rules[call.rule]
        start, end = call.ended + PAUSE_TAKES, resumed.get(rule.id, inf)
        # A file that is older may have been in flight.
        for did in (did for did in f.members[rule.dataset] if all(start < c.since for c in f.copies[did])):
            saved = f.confirmed.get(did, inf) if any(c.store in settling for c in f.copies[did]) else 0
            harmed = min((c.damaged for c in f.held(did, 0, inf)), default=inf)
            early = [c for c in f.copies[did] if c.store in rule.stores and saved < c.since < min(end, harmed)]
            saving = {c.store for c in f.copies[did] if c.store in rule.stores and c.since < min(end, harmed)}
            yield "A paused rule begins no copy", not early and len(saving) < 2, (early or saving, did, rule)


def quota(f):
    def charge(rules):
        return sum(f.size(f.members[rule.dataset]) * rule.copies for rule in rules)

    used = charge(rule for rule in f.lasting if rule.account == "tight")
    for calm in f.all["calm"]:
        yield "Accepted rules fit the quota", used <= calm.limit, used
        for rule in (rule for rule in f.rules.values() if rule.accepted == inf):
            yield "A rule that fits is accepted", rule.account == "tight" and used + charge([rule]) > calm.limit, rule
    for row in (row for call in f.done["quotas"] for row in call.answer):
        due = charge(rule for rule in f.lasting if rule.account == row["account"])
        yield "An account pays for what its rules keep", row["used"] == due, (due, row)


def the_end(f):
    sums = {did: adler32 for did, (_, adler32) in f.files.items()}
    found = {(one.store, one.path) for one in f.all["found"] if one.adler32 == sums.get(did_at(one.path))}
    for call in f.final("progress"):
        yield from (("Every rule ends OK", state["state"] == "OK", (id_, state)) for id_, state in call.answer.items())
    for call in f.final("look up"):
        listed = {row["did"]: {(s["store"], path_in(s["url"])) for s in row["sources"]} for row in call.answer}
        for dataset in f.members:
            rules = [rule for rule in f.lasting if rule.dataset == dataset]  # No two allow the same store.
            for did in f.confirmed_in(dataset, call.began) - f.doomed.keys():
                places = listed.get(did, set())
                enough = all(len({store for store, _ in places} & {*rule.stores}) >= rule.copies for rule in rules)
                yield "Every file ends with its bytes", places and places <= found and enough, (did, places, rules)
                wanted = max(1, sum(rule.copies for rule in rules))
                yield "Spare copies and stops go", len(places) <= wanted, (places, rules)
        once = {(s, path_in(url)) for _, _, rows in _listings(f) for _, _, places in rows for s, url in places}
        revived = {(one.store, one.path) for one in f.all["revived"]}  # A power cut has undone its deletion.
        for place in once.difference(revived, *listed.values()):
            yield "An unlisted replica is gone", place not in found, place
    for call in f.done["rebalanced"]:
        yield "A rebalance ends", call.answer["done"], call.answer


def events(f):
    for id_, times in Counter(event["id"] for event in f.events).items():
        yield "No event comes twice", times == 1, id_
    heard = Counter((event["kind"], event["rule"]) for event in f.events)
    closed = {call.dataset for call in f.done["close"]}
    for rule in f.rules.values():
        added, complete = heard["rule.added", rule.id], heard["rule.complete", rule.id]
        removed = sum(heard[f"rule.{kind}", rule.id] for kind in ("removed", "expired", "erased"))
        right = (added, removed) == ((rule.accepted < inf) + (rule.back < inf), rule.removed < inf)
        yield "A rule's adding and removal are told once", right, (added, removed, rule)
        due = rule.accepted < inf == rule.removal_began and rule.dataset in closed
        yield "rule.complete comes once", due <= complete <= 1, (complete, rule)
    closing = {call.dataset: call.began for call in f.all["close"]}
    for page in f.done["events"]:
        for event in (event for event in page.answer["events"] if event["kind"] == "rule.complete"):
            rule = f.rules[event["rule"]]
            since = closing.get(rule.dataset, inf)
            stores = ({c.store for c in f.held(did, since, page.ended)} for did in f.members[rule.dataset])
            right = since < page.ended and all(len(each & rule.allowed(since)) >= rule.copies for each in stores)
            yield "rule.complete is true, and has its meta", right and event["meta"] == {"of": rule.id}, event


def accounting(f):
    listed = [(s["store"], row["did"]) for call in f.final("look up") for row in call.answer for s in row["sources"]]
    paid = {row["account"]: row["used"] + row["held"] for call in f.done["quotas"] for row in call.answer}
    at_stores = {store: f.size(did for at, did in listed if at == store) for store in dict(listed)}
    offered = Counter()  # A path that a client may still write is "on its way in". Each try may have got one.
    for call in f.all["start"]:
        offered.update([(call.body["store"], file["did"]) for file in call.body["files"]] * (1 + len(call.failed)))
    unused = list((offered - Counter({*offered})).elements())
    for call in f.done["usage"]:
        due = {"store": at_stores, "scope": {"ann": sum(at_stores.values())}, "account": paid}[call.by]
        shown = Counter({series["name"]: series["bytes"][-1] for series in call.answer["series"]})
        for name in {*due, *shown}:
            right = 0 <= shown[name] - due.get(name, 0) <= f.size(did for at, did in unused if at == name)
            yield "Usage is what is held", right, (name, shown, due)
        if call.by != "account":
            yield "Usage is what is held", call.answer["total"]["files"][-1] == len(listed), (len(listed), call)
    copied = sum(event["kind"] == "replica.copied" for event in f.events)
    uploads = {(put.store, did_at(put.path)) for put in f.all["put"]}
    # A copy that another mover took over was carried, but has no event.
    written = sum(len(f.held(did, 0, inf)) for did in f.files) - len(uploads)
    for call in f.done["traffic"]:
        shown = sum(call.answer["total"]["files"])
        figures = [0 if f.killed("mover") else copied, shown, max(copied, written)]
        yield "Traffic counts each copy once", figures == sorted(figures), figures
    least, most = Counter(), Counter()
    for call in f.done["reads"]:
        for look, asked, rows in (each for each in _listings(f) if each[0].began < call.ended):
            most.update(asked * (1 + len(look.failed)))
            if look.ended < call.began - READS_TAKE and not f.killed("api"):
                least.update(did for did, _, places in rows if places)
        shown = {row["did"]: row["reads"] for row in call.answer}
        for dataset, dids in f.members.items():
            figures = [sum(least[did] for did in dids), shown.get(f"ann:{dataset}", 0), sum(most[did] for did in dids)]
            yield "Reads count each look-up once", figures == sorted(figures), (dataset, figures)


def answers(f):
    for call in f.calls:
        may_be_refused = call.op in ("rebalance", "rebalanced", "undo", "approve") and call.status in (404, 409)
        yield "A sound call succeeds", 200 <= call.status < 300 or may_be_refused, (call.op, call.answer, call)
    for command in f.all["command"]:
        yield "A command succeeds", not command.exit, command
    whole = f.final("look up") and not f.all["crash"] and not any(calm.unfinished for calm in f.all["calm"])
    yield "The run reaches its end", whole, f.all["crash"] + f.all["calm"]


CHECKS = replicas, memory, states, deletions, erasures, audits, pauses, quota, the_end, events, accounting, answers
CHECKS += freshness, power_cuts, upgrades


def judge(record):
    """Returns, for each promise that was met, its number of cases and the evidence of its breaches."""
    facts, cases, breaches = Facts(record), Counter(), defaultdict(list)
    for check in CHECKS:
        for promise, held, evidence in check(facts):
            cases[promise] += 1
            if not held:
                breaches[promise].append(evidence)
    return {promise: (cases[promise], breaches[promise]) for promise in cases}
