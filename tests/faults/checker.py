"""Tests a record against the promises. It was written from them alone, and uses none of Kestrel's code.

Each check yields (promise, complaint) for every case that it could judge. The complaint is false if the case is good.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import combinations

from tests.faults import (
    answer_checks,
    bystanders,
    cases,
    further_checks,
    leaving_checks,
    lost_cell,
    operator_stories,
    restoring,
    side_checks,
    single_tries,
)
from tests.faults.census import FILES_LOST
from tests.faults.history import THE_END, Contradiction, file_of
from tests.faults.record import NEVER, Call
from tests.faults.schedule import FLOOD
from tests.faults.terms import ERASURE_WINDOW, GRACE, TIGHT_QUOTA, UPLOAD_WINDOW

LONGEST_STEP = 30  # Seconds from a decision to its commit: a transaction's 20, and a failover.


@dataclass
class Verdict:
    cases: Counter
    breaches: dict[str, list[str]]
    excused: Counter  # What a lost cell's backup lacked.


def judge(history, *, waits=True):
    """Without `waits`, calls need not be answered in time, as suits a machine that is busy with other work."""
    verdict, loss = Verdict(Counter(), defaultdict(list), Counter()), lost_cell.Loss.of(history)
    for check in CHECKS + answer_checks.OF_WAITS * waits:
        for promise, complaint in check(history):
            verdict.cases[promise] += 1
            if complaint and loss and loss.excuses(complaint):
                verdict.excused[promise] += 1
            elif complaint:
                verdict.breaches[promise].append(complaint)
    return verdict


def _stores_with(file, start, end):
    return {copy.store for copy in file.copies if copy.there(start, end)}


def _sound_at_the_end(file):
    return [c for c in file.copies if c.on_disk and (c.on_disk.bytes, c.on_disk.adler32) == file.facts]


def listed_replicas_are_good(h):
    for call, row, file, store, path in h.listings():
        copy = h.copies.get((store, path))
        good = copy in file.copies and copy.there(call.sent - h.slack, call.answered + h.slack)
        right = (row["bytes"], int(row["adler32"], 16)) == file.facts
        facts = [("deleted", store, path)] * (right and copy in file.copies and copy.written < NEVER)
        complaint = not (good and right) and Contradiction(f"{call.id} lists {path}: {copy}", call, *facts)
        yield "P1 a listed replica has the file's bytes", complaint
    for call in (call for call in h.calls["look up"] if call.done):
        for row in call.answer:
            for store in (store for store, paths in row["rses"].items() if not paths):  # It is down, so it has no URL.
                file = h.files[row["name"]]
                absent = store not in _stores_with(file, call.sent - h.slack, call.answered + h.slack)
                wrong = (row["bytes"], int(row["adler32"], 16)) != file.facts
                facts = file.deletions([store]) if absent and not wrong else []
                complaint = (absent or wrong) and Contradiction(f"{call.id}: {file.name} at {store}", call, *facts)
                yield "P1 a listed replica has the file's bytes", complaint
    for call in h.finished_uploads():
        stores = _stores_with(h.files[call.about["file"]], call.sent - h.slack, call.answered + h.slack)
        yield "P1 an available upload is at its store", call.about["store"] not in stores and f"{call}"


def reads_give_the_right_bytes(h):
    for call in h.calls["get"]:
        store, copy = call.about["store"], h.copies.get((call.about["store"], call.about["path"]))
        spoilt = copy and min(copy.damaged, copy.deleted) <= call.answered + h.slack
        lying = h.spells(store, ("unmounted", "bare") if call.status == 404 else ("corrupt",), call.sent, call.answered)
        if call.status in (200, 404) and not spoilt and not lying:
            wrong = tuple(call.answer) != h.files[call.about["file"]].facts
            yield "P1 a read gives the file's bytes", wrong and f"{call}"


def rules_are_remembered(h):
    for call in h.calls["progress"]:
        for rule in (h.rules[id_] for id_ in call.about["rules"] if call.done):
            shown = rule.id in call.answer
            if rule.lives(call.sent, call.answered):
                complaint = not shown and Contradiction(f"{call.id} at {call.sent} misses {rule}", call, *rule.grounds)
                yield "P2 an acknowledged rule is shown", complaint
            elif rule.gone <= call.sent:
                complaint = shown and Contradiction(f"{call.id} shows {rule}", call, ("remove rule", rule.id))
                yield "P2 a removed or refused rule is not", complaint


def contents_are_remembered(h):
    created = {call.about["did"]: call.answered for call in h.calls["create"] if call.done}
    for call in h.calls["files"] + h.calls["look up"]:
        did = call.about.get("did") or call.about["dids"][0]
        if call.status not in (200, 404):
            continue
        if created.get(did, NEVER) <= call.sent and did not in h.erasures:
            yield "P2 an acknowledged dataset is shown", not call.done and Contradiction(call, call, ("create", did))
        shown = {row["name"] for row in call.answer} if call.done else set()
        for name in h.files_under(did, call.sent, call.answered):
            if did != name or _protected(h, h.files[name], call.answered):
                text = name not in shown and f"{call.id} misses {name} in {did}"
                yield "P2 an acknowledged file is shown", text and Contradiction(text, call, *h.grounds(did, name))
        for name, link in h.children[did].items():
            if link.gone <= call.sent:
                text = name in shown and f"{call.id} shows {name} in {did}"
                yield "P2 a detached file is not", text and Contradiction(text, call, ("detach", did, name))


def ok_means_copied(h):
    moves = {call.about["rule"]: call for call in h.calls["move"] if call.done and not call.answer["error"]}
    for call, rule in h.seen_ok():
        move = moves.get(rule.id)
        wanted = {move.about["store"]} if move and move.answered <= call.sent else set(rule.stores)
        for name in h.files_under(rule.did, call.sent, call.answered):
            stores = _stores_with(h.files[name], call.sent - h.slack, call.answered + h.slack) & wanted
            text = len(stores) < rule.copies and f"{call.id} at {call.answered}: {rule} has {name} at {stores}"
            facts = text and [("move", rule.id), *h.grounds(rule.did, name), *h.files[name].deletions(wanted)]
            yield "P3 OK means that the copies exist", text and Contradiction(text, call, *facts)


def rules_come_true(h):
    """Judged from the bytes on the disks after the run."""
    for call in h.final("progress"):
        yield "P3 the cluster answers in the end", not call.done and f"{call.id}"
        for id_, progress in call.answer.items() if call.done else []:
            rule = h.rules[id_]
            if rule.lifetime:
                continue
            text = progress["state"] != "OK" and f"{rule}: {progress}"
            only_lost = text and FILES_LOST in (progress.get("error") or "") and not progress["replicating"]
            facts = [("unfinished", name) for name in h.children[rule.did] if only_lost]
            yield "P3 every rule ends OK", text and Contradiction(text, call, *facts)
            for file in (h.files[name] for name in h.files_under(rule.did, call.sent, call.answered)):
                stores = {copy.store for copy in _sound_at_the_end(file)} & set(rule.stores)
                damaged = any(copy.damaged < NEVER for copy in file.copies)
                promise = "P6 a lost replica is copied again" if damaged else "P3 every rule ends with its bytes"
                text = len(stores) < rule.copies and f"{rule} has {file}"
                yield promise, text and Contradiction(text, call, *h.grounds(rule.did, file.name))
    for call, _, file, store, path in h.listings():
        if call.about.get("final") and (copy := h.copies.get((store, path))) and copy.deleted == NEVER:
            yield "P1 what is listed in the end is on the disk", copy not in _sound_at_the_end(file) and f"{copy}"


def _deletions(h, *, sent_too=False):
    """Those of good copies of files."""
    for file in h.files.values():
        for copy in file.copies + file.sent * sent_too:
            if -NEVER < copy.written <= copy.deleted < copy.damaged:
                yield file, copy


def locked_replicas_stay(h):
    reports, listed = defaultdict(list), defaultdict(list)
    for call in h.calls["progress"]:
        for id_, progress in call.answer.items() if call.done else []:
            reports[id_].append((call, progress))
    for call, _, _, store, path in h.listings():
        listed[store, path].append(call)

    def was_locked(file, copy, rule, covered):
        """The rule was OK with it, or must use its store and a look-up showed it when it was no longer in doubt.

        A deletion that was decided just before the rule came to cover the file may still land. That cannot be so for
        a copy that was written afterwards, nor once the rule's pending work or any transaction of that time is over.
        """
        told = [(call, progress) for call, progress in reports[rule.id] if max(covered, file.verified) <= call.sent]
        proofs = [call for call, progress in told if progress["state"] == "OK"]
        if len(rule.stores) == rule.copies:
            evaluated = [call.answered for call, progress in told if not progress["pending"]]
            safe = covered if covered + h.slack < copy.written else min([covered + LONGEST_STEP, *evaluated])
            proofs += [call for call in listed[copy.store, copy.path] if safe <= call.sent]
        return any(copy.written <= call.answered < copy.deleted - h.slack for call in proofs)

    for file, copy in _deletions(h):
        # Copies that the test spoilt count as present: Kestrel cannot be blamed for their absence.
        left = {c.store for c in file.copies if c is not copy and c.there(copy.deleted, copy.deleted + h.slack)}
        broken = [
            rule
            for did, since, until in h.above(file.name)
            for rule in h.rules_on[did]
            if copy.store in rule.stores and copy.deleted + h.slack < min(until, rule.until)
            if copy.store not in left and len(left & set(rule.stores)) < rule.copies
            if was_locked(file, copy, rule, max(since, rule.accepted))
        ]
        deletion = Call("", "delete", {}, copy.deleted, copy.deleted)
        for rule in broken or [None]:
            facts = rule and [*rule.grounds, *h.grounds(rule.did, file.name)]
            yield "P4 a locked replica stays", rule and Contradiction(f"{copy} was locked by {rule}", deletion, *facts)


def _protected(h, file, moment):
    """Whether no erasure can have unregistered the file by then."""
    erasures = [h.erasures[did] for did in h.parents[file.name] if did in h.erasures and not h.surely_undone(did)]
    if all(moment < h.soonest(call.sent, ERASURE_WINDOW) for call in erasures):
        return True
    in_a_dataset = any(link.since <= erasures[0].sent and moment < link.until for link in h.parents[file.name].values())
    rules = (rule for call in erasures for rule in h.rules_on[call.about["did"]])
    return in_a_dataset or any(rule.lives(moment, moment + h.slack) for rule in rules)


def _failed_on_wrong_reads(h):
    """By path, when a store began to garble an upload under check, whose client heard only `failed`, or nothing."""
    started = [call for call in h.calls["upload"] if call.done]
    paths = {call.answer[0].get("attempt"): call.answer[0].get("url") for call in started}
    starts = defaultdict(list)
    for call in started:
        starts[call.about["file"], call.about["store"]].append(call)
    finishes, path_of = defaultdict(list), {}
    for call in h.calls["finish"]:
        before = [one for one in starts[call.about["file"], call.about["store"]] if one.answered <= call.sent]
        if call.done:
            path_of[call.id] = paths.get(call.answer[0].get("attempt"))
        elif call.given_up < NEVER and before:
            path_of[call.id] = max(before, key=lambda one: one.answered).answer[0].get("url")
        else:
            continue
        finishes[path_of[call.id]].append(call)
    answered = (call for call in h.calls["finish"] + h.calls["late try"] if call.done)
    told = {
        path_of[id_]
        for call in answered
        if (id_ := call.about.get("of", call.id)) in path_of and call.answer[0]["state"] != "failed"
    }
    for again in (call for call in started if call.answer[0].get("pending")):  # It has an attempt of its own.
        before = [one for one in starts[again.about["file"], again.about["store"]] if one.sent < again.sent]
        told |= {one.answer[0].get("url") for one in sorted(before, key=lambda one: one.sent)[-1:]}
    return {
        path: min(spell.began for spell in spells)
        for path, (first, *_) in finishes.items()
        if path not in told
        if (spells := h.spells(first.about["store"], ("corrupt",), first.sent, min(first.answered, first.given_up)))
    }


def _verified_by_the_feed(h):
    """By file, a moment by which it was. An event's own time counts unless a catalogue's clock has been wrong."""
    moments = defaultdict(lambda: NEVER)
    for call in (call for call in h.calls["events"] if call.done):
        for event in call.answer["events"]:
            if event["kind"] == "replica.uploaded" and event["did"]:
                at = datetime.fromisoformat(event["at"]).timestamp() if "at" in event and not h.skews else call.answered
                name = event["did"].partition(":")[2]
                moments[name] = min(moments[name], at)
    return moments


def last_copies_stay(h):
    # A PUT that its client gave up on may go on to finish after Kestrel has found it short and refused it.
    given_up = {(call.about["store"], call.about["path"]) for call in h.calls["put"] if not call.done}
    # So may one whose window has ended, as it does at once when the primary's clock jumps ahead.
    windows = {
        call.answer[0].get("url"): h.soonest(call.sent, UPLOAD_WINDOW) for call in h.calls["upload"] if call.done
    }
    garbled, in_the_feed = _failed_on_wrong_reads(h), _verified_by_the_feed(h)
    for file, copy in _deletions(h, sent_too=True):
        sent = h.copies[copy.store, copy.moved_from or copy.path]
        whole_at = min(sent.written, copy.written)
        late = (sent.store, sent.path) in given_up or windows.get(sent.path, NEVER) < whole_at
        misread = garbled.get(sent.path, NEVER) - h.slack < copy.deleted < in_the_feed[file.name] + h.slack
        if (late or misread) and copy.deleted + h.slack < file.verified:
            continue
        if file.verified < NEVER and _protected(h, file, copy.deleted):
            moment = copy.deleted
            peers = file.copies + file.sent * (copy in file.sent)
            others = [c for c in peers if c.written <= moment + h.slack and moment < min(c.deleted, c.damaged)]
            yield "P4 the last good copy stays", not others and f"{copy} was the last of {file}"
    for file in h.files.values():
        if file.verified < NEVER and not any(d in h.erasures and not h.surely_undone(d) for d in h.parents[file.name]):
            yield "P4 every file survives the run", not _sound_at_the_end(file) and f"{file}"


def dark_files_need_two_dumps(h):
    dumps = defaultdict(list)
    for call in h.calls["dump"]:
        for path in call.about["dark"]:
            dumps[call.about["store"], path].append(call)
    for key, copy in h.copies.items():
        if file_of(copy.path) not in h.files and copy.damaged < copy.deleted < NEVER:
            ripe = [
                call.about["taken"]
                for call in dumps[key]
                if max(call.sent - h.slack, h.soonest(call.about["taken"], GRACE)) <= copy.deleted
            ]
            enough = any(abs(one - other) >= GRACE for one, other in combinations(ripe, 2))
            yield "P5 a dark file goes only after two ripe dumps", not enough and f"{copy}, in dumps of {ripe}"


def quotas_hold(h):
    """The tight accounts' rules never share a replica, so their bytes add up."""
    claims = defaultdict(list)  # A rule has quota for what was beneath it when it was accepted, or was seen OK.
    proofs = [(rule, rule.accepted, rule.accepted) for rule in h.rules.values() if rule.accepted < rule.until]
    for rule, start, end in proofs + [(rule, call.sent, call.answered) for call, rule in h.seen_ok()]:
        if rule.account.startswith("tight"):
            size = sum(h.files[name].facts[0] for name in h.files_under(rule.did, start, end))
            claims[rule.account].append((end, rule, size))
    loss = lost_cell.Loss.of(h)
    for of_one_account in claims.values():
        sizes = Counter()
        for moment, rule, size in sorted(of_one_account, key=lambda claim: claim[0]):
            sizes[rule.id] = max(sizes[rule.id], size)
            alive = [h.rules[id_] for id_ in sizes if h.rules[id_].lives(moment, moment + h.slack)]
            used = sum(sizes[each.id] for each in alive if not (loss and loss.may_have_shrunk(each, moment)))
            yield "P7 accepted and OK rules fit the quota", used > TIGHT_QUOTA and f"{used} bytes with {rule}"
    for call in h.calls["quotas"]:
        for row in call.answer if call.done else []:
            if row["limit"] is not None:
                yield "P7 use stays within the limit", row["used"] > row["limit"] and f"{call.id}: {row}"


def paths_are_used_once(h):
    on_bare = Counter((e.store, e.path) for e in h.bare_events if e.op != "delete" and e.outcome in ("ok", "partial"))
    writes = on_bare + Counter({place: copy.writes for place, copy in h.copies.items()})
    for place, count in writes.items():
        yield "A path is written once", count > 1 and f"{h.copies.get(place, place)}, {on_bare[place]} on a bare mount"


def what_should_go_goes(h):
    live = {id_ for call in h.final("progress") if call.done for id_ in call.answer}
    timely = {c.about["rule"] for c in h.calls["add rule"] if c.about["lifetime"] and c.done}
    timely -= {call.about["rule"] for call in h.calls["add rule"] + h.calls["extend"] if h.clock_was_wrong(call)}
    for id_ in (id_ for id_ in timely if h.rules[id_].did not in h.postponed):
        yield "A rule ends with its lifetime", id_ in live and h.rules[id_].did not in h.undone and f"{h.rules[id_]}"
    listed, once_listed = defaultdict(set), set()
    for call, _, file, store, path in h.listings():
        once_listed.add((store, path))
        if call.about.get("final") and file.name not in h.postponed:
            listed[file.name].add((store, path))
    uploaded = set()  # These may wait for a lock: for each PUT, the first copy after it that was listed at its store.
    for file in h.files.values():
        shown = sorted((c for c in file.copies if (c.store, c.path) in once_listed), key=lambda c: c.written)
        for put in file.sent:
            made = [c for c in shown if c.store == put.store and put.written <= c.written <= put.deleted]
            made = [c for c in shown if (c.store, c.moved_from) == (put.store, put.path)] or made
            uploaded.update((c.store, c.path) for c in made[:1])
    for name, replicas in listed.items():
        rules = [rule for did, _, _ in h.above(name) for rule in h.rules_on[did] if rule.id in live]
        spare = {(store, path) for store, path in replicas - uploaded if all(store not in r.stores for r in rules)}
        yield "A spare copy is deleted", len(spare) > (not rules) and f"{spare}"
    for did, call in h.erasures.items():
        if call.done and did not in h.undone and did not in h.postponed and not h.clock_was_wrong(call):
            for file in (h.files[name] for name in h.children[did] if len(h.parents[name]) == 1):
                if file.verified < call.sent and not any(rule.id in live for rule in h.rules_on[did]):
                    left = [c for c in _sound_at_the_end(file) if (c.store, c.path) in once_listed]
                    facts = ("erase", did), ("erase", file.name)
                    yield "An erased file is gone", left and Contradiction(left, THE_END, *facts)


def nothing_is_forgotten(h):
    """A replica that Kestrel has stopped listing must not stay on the disk, where it would be dark."""
    before, finally_ = set(), set()
    for call, _, file, store, path in h.listings():
        (finally_ if call.about.get("final") or file.name in h.postponed else before).add((store, path))
    for call in h.calls["after the loss"]:  # The census asks by name too, since a restore may keep a file alone.
        finally_ |= {(s, p) for row in (call.answer if call.done else []) for s, ps in row["rses"].items() for p in ps}
    for copy in (h.copies[key] for key in before - finally_ if key in h.copies and h.calls["check"]):
        dark, fact = copy.on_disk and copy.deleted == NEVER, ("written", copy.store, copy.path)
        yield "An unlisted replica is gone from its store", dark and Contradiction(copy, THE_END, fact)


def answers_are_orderly(h):
    for call in h.calls["check"]:
        yield "`kestrel check` finds nothing", (not call.done or call.answer["breaches"]) and f"{call}"
    for op, calls in h.calls.items():
        for call in calls if op not in ("get", "put") else []:
            yield "No call ends in an internal error", call.status == 500 and f"{call}"
    for flood in (fault for fault in h.faults if fault.kind == FLOOD):
        yield "No call ends in an internal error", "500" in flood.detail and f"{flood}"


CHECKS = [
    listed_replicas_are_good,
    reads_give_the_right_bytes,
    rules_are_remembered,
    contents_are_remembered,
    ok_means_copied,
    rules_come_true,
    locked_replicas_stay,
    last_copies_stay,
    dark_files_need_two_dumps,
    quotas_hold,
    paths_are_used_once,
    what_should_go_goes,
    nothing_is_forgotten,
    answers_are_orderly,
    *further_checks.CHECKS,
    *leaving_checks.CHECKS,
    *side_checks.CHECKS,
    *cases.CHECKS,
    answer_checks.late_tries_are_refused,
    bystanders.refusals_name_a_cell_that_is_needed,
    *operator_stories.CHECKS,
    restoring.a_restore_loses_no_file,
    restoring.a_restore_deletes_nothing_that_is_needed,
    lost_cell.a_lost_cell_comes_back,
    single_tries.single_tries_are_told_the_truth,
]
