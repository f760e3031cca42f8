"""Judges a record of load.py by the promises. It reads nothing but the record, and imports nothing of Kestrel's.

    checker.py FOLDER [EXAMPLES] [--excused]      exits with 1 on a breach

A call takes effect at some moment between its `began` and its `ended`, and an event between its `at` and its arrival
in the feed. So each fact has spans in which it *surely* held and spans in which it *may* have, and only what is wrong
on every reading is a breach.
"""

import json
import re
import sys
import traceback
import urllib.parse
from collections import Counter, defaultdict
from datetime import datetime
from itertools import product
from pathlib import Path

sys.dont_write_bytecode = True
from doubts import Doubts
from load import SENTENCES, SETTLING, STORES, SUBSCRIPTIONS, WINDOW, adler, content

NEVER = float("inf")
GRACE, STALL = 10, 20  # Seconds: `audit.grace` as load.py sets it, and the longest time without a write.
ENDS = {"rule.removed", "rule.expired", "rule.erased", "rule.abandoned"}
CHECKS = []


class Entry(dict):
    __getattr__ = dict.get


def check(function):
    CHECKS.append(function)
    return function


def did_of(item):
    return f"{item['scope']}:{item['name']}"


def did_at(path):
    found = re.match(r"(\w+)/.*\b(f\d+\.\d+)\.", path)
    return found and f"{found[1]}:{found[2]}"


def path_of(url):
    return urllib.parse.unquote(url.split("?")[0].split("/data/")[1])


def done(call):
    return 200 <= call.status < 300


def unsure(call):
    return call.status in (0, 429) or call.status >= 500 or (call.status == 401 and bool(call.failed or call.cut_off))


def stores_for(where, hot=("D1", "D2", "D3")):
    def term(text):
        key, _, value = text.partition("=")
        if key == "hot":
            return set(hot)
        return (
            set(STORES)
            if text == "*"
            else {text}
            if not value
            else {s for s, has in STORES.items() if has.get(key, "disk") == value}
        )

    first, *rest = re.split(r"([|&\\])", where.replace("(", "").replace(")", ""))
    stores = term(first)
    for sign, text in zip(rest[::2], rest[1::2]):
        stores = {"|": set.__or__, "&": set.__and__, "\\": set.__sub__}[sign](stores, term(text))
    return stores


def meets(stores, clauses):
    """Whether these stores can be dealt out among the clauses, each (allowed, copies)."""
    slots = [allowed & stores for allowed, copies in clauses for _ in range(copies)]
    return any(len(set(deal)) == len(deal) for deal in product(*slots))


class Facts:
    def __init__(self, entries):
        self.by = defaultdict(list)
        for entry in entries:
            self.by[entry["op"]].append(Entry(entry))
        self.calls = [one for some in self.by.values() for one in some if one.route]
        for call in (call for call in self.calls if call.status == 401):  # Ended in progress, maybe after its commit.
            call["cut_off"] = any(
                one.account == call.who and call.began < one.ended and one.began < call.ended
                for one in self.by["suspend"]
            )
        self.census, self.zero = self.by["census"][0], self.by["start"][0].began
        self.events, self.kinds, self.about = [], defaultdict(list), defaultdict(list)
        self.skews = [one for one in self.by["fault"] if one.role == "clock" and one.cell is not None]
        self.disaster, before = next(iter(self.by["disaster"]), None), {}
        if (
            self.disaster and not self.disaster.reached
        ):  # lost-site.md: calls wait once more, when both replacements have joined.
            fault = next(one for one in self.by["fault"] if one.began == self.disaster.began)
            fault["ended"] = min(
                (one.ended for one in self.by["mended"] if one.began > self.disaster.back), default=fault.ended
            )
        for page in self.by["events"]:
            era = sum(one.ended < page.ended for one in self.by["cursor_expired"])
            for event in map(Entry, page.events):
                if before.setdefault((event.id, event.kind, event.did, event.rule), era) < era:
                    continue  # The feed is read again from its oldest event.
                event.update(began=self.earliest(event, page.ended), ended=page.ended, era=era)
                event["order"] = (
                    era,
                    event.id,
                )  # A rule's events are all of one cell. `at` is when its transaction began.
                for index in self.events, self.kinds[event.kind], self.about[event.did], self.about[event.rule]:
                    index.append(event)
        self.damaged = {one.did for one in self.by["damaged"]}
        self.destroyed = {one.did for one in self.by["damaged"] if one.wholly}
        self.doubted = self.damaged | {one.did for one in self.by["unlist"]}
        self.read_stores(), self.read_names(), self.read_rules()

    def t(self, moment):
        return f"{moment - self.zero:.1f}s"

    def earliest(self, event, arrived):
        """When it may have happened, whichever clock of its cell stamped it."""
        at = datetime.fromisoformat(event.at).timestamp()
        moments, cell = [min(at, arrived)], max(0, (event.id >> 47) - 31)
        for skew in (skew for skew in self.skews if skew.cell == cell and skew.began < arrived):
            if skew.kind == "clock fast":
                moments += [(at + 2 * skew.began) / 3 - 3] * (skew.began < at < skew.ended + skew.ahead + 12)
            elif skew.began - 12 < at - skew.ahead < skew.ended + 12:
                moments.append(max(at - skew.ahead - 2, skew.began - 2))
                if skew.ahead < -10:  # Until its jump ahead is noticed, stamps stand at the old clock's time plus 10 s.
                    moments.append(max(min(at - skew.ahead, skew.ended) - 2, skew.began - 2))
            moments += [
                step - 2
                for step in (skew.began, skew.ended)
                if step - 2 < at < step + 12 and (at > arrived or at < step + 3)
            ]
        return min([one for one in moments if one > self.zero - 200] or [self.zero])

    def undone(self, moment):
        """Whether it is of the seconds that a disaster took back."""
        return self.disaster and self.disaster.since and self.disaster.since - 1 < moment < self.disaster.lost + 3

    def taken_back(self, event):
        """Surely, by `restore --to`."""
        return self.disaster and self.disaster.rewound and not event.era and event.began > self.disaster.reached + 1

    def gain(self, began, ended):
        """CL2: by how much wrong clocks may have shortened a wait. A clock that is behind jumps ahead when it is put right."""
        return min(
            30,
            sum(
                30 if one.kind == "clock fast" else min(abs(one.ahead), 10)
                for one in self.skews
                if one.began < ended and began < one.ended + 3
            ),
        )

    def read_stores(self):
        """`bytes[did]` has [store, path, from, until] for each time that right bytes lay there."""
        self.bytes, self.deletions, self.writes = defaultdict(list), [], []
        for log in self.by["store_log"]:
            there = {
                one.path: [one.store, one.path, one.began - 1, NEVER]
                for one in self.by["planted"]
                if one.store == log.store
            }
            for path, span in there.items():
                self.bytes[did_at(path)].append(span)
            for line in map(Entry, log.lines):
                if not (did := did_at(line.path)) or line.outcome != "ok":
                    continue
                good = line.adler32 and f"{line.adler32:08x}" == adler(content(did))
                if span := there.pop(line.source if line.op == "move" else line.path, None):
                    span[3], good = line.time, line.op == "move" or good
                    if line.op == "delete":
                        self.deletions.append((line.time, log.store, line.path, did))
                if line.op != "delete":
                    self.writes.append((line.time, log.store, line.path, line.op))
                    if good:
                        there[line.path] = [log.store, line.path, line.time, NEVER]
                        self.bytes[did].append(there[line.path])

    def holding(self, did, began, ended):
        return {store for store, _, start, end in self.bytes[did] if start <= ended + 0.05 and end > began}

    def read_names(self):
        self.gone = {e.did: e for kind in ("file", "dataset", "container") for e in self.kinds[f"{kind}.erased"]}
        self.registered = set()
        self.confirmed, joins, parts = {}, defaultdict(list), defaultdict(list)
        for call in filter(done, self.by["finish_upload"]):
            for did, one in zip(call.dids, call.answer):
                if one["state"] == "available":
                    self.confirmed[did] = min(call.ended, self.confirmed.get(did, NEVER))
        for call in self.by["start_upload"]:
            for number, file in enumerate(call.body["files"]):
                took = done(call) and not call.answer[number]["error"]
                if call.body["dataset"] and (took or call.failed or unsure(call)):
                    joins[call.body["dataset"], file["did"]].append((call, took))
        for call in self.by["attach"] + self.by["detach"]:
            for member in call.members if done(call) or unsure(call) else ():
                (joins if call.op == "attach" else parts)[call.did, member].append((call, done(call)))
        for call in self.by["attach_many"]:
            for pair in call.pairs if done(call) or unsure(call) else ():
                joins[tuple(pair)].append((call, done(call)))
        for call in self.by["register"]:
            for number, file in enumerate(call.body["files"]):
                if took := done(call) and not call.answer[number]["error"]:
                    self.registered.add(file["did"])
                    self.confirmed[file["did"]] = min(call.ended, self.confirmed.get(file["did"], NEVER))
                if took or call.failed or unsure(call):
                    joins[call.did, file["did"]].append((call, took))
        for call in self.by["command_upload"]:
            for did in call.dids:
                joins[call.did, did].append((call, call.code == 0 or call.nothing_left))
                if call.code == 0 or call.nothing_left:
                    self.confirmed[did] = call.ended
        for event in self.kinds["file.written_off"] + self.kinds["file.reinstated"]:
            for pair in [pair for pair in joins if pair[1] == event.did]:
                (parts if event.kind == "file.written_off" else joins)[pair].append(
                    (event, event.kind == "file.written_off")
                )
        for event in self.kinds["file.abandoned"]:
            parts[event.did, event.detail.split()[0]].append((event, True))
        self.links, self.parents = (
            defaultdict(list),
            defaultdict(set),
        )  # (member, surely from, until, maybe from, until)
        for (parent, member), calls in joins.items():
            endings = parts[parent, member] + [(self.gone[did], True) for did in (parent, member) if did in self.gone]
            self.parents[member].add(parent)
            for call, took in calls:
                sure = min((end.began for end, _ in endings if end.ended > call.began), default=NEVER)
                maybe = min(
                    (
                        end.ended
                        for end, did in endings
                        if did
                        and (end.began > call.ended or (end.kind and end.ended > call.began))
                        and not (
                            end.kind and call.kind and end.did == call.did and end.order < call.order
                        )  # Ids beat dates.
                    ),
                    default=NEVER,
                )
                self.links[parent].append(
                    (member, call.ended if took else NEVER, sure, call.began, max(maybe, call.ended))
                )

    def members(self, did, began, ended, surely):
        if surely:
            return {member for member, start, end, _, _ in self.links[did] if start <= began and ended <= end}
        return {member for member, _, _, start, end in self.links[did] if start <= ended and began <= end}

    def beneath(self, did, began, ended, surely):
        found, left = {did}, [did]
        while left:
            new = self.members(left.pop(), began, ended, surely) - found
            found |= new
            left += new
        return found

    def files(self, did, began, ended, surely):
        return {one for one in self.beneath(did, began, ended, surely) if ":f" in one}

    def read_rules(self):
        """`terms[rule]` has (call, clauses) for each statement and change; `lives[rule]` the spans of its events."""
        self.terms, self.subject, self.lives = defaultdict(list), {}, defaultdict(list)
        self.recounts = []
        ours = {call.rule for call in self.by["rule"]}
        for event in sorted(self.events, key=lambda event: event.order):
            if event.kind == "rule.added":
                self.subject[event.rule] = event.did
                self.lives[event.rule].append([event, None])
                found = re.fullmatch(r"(\d) of (\S+) for \w+", event.detail)
                if found and event.rule not in ours and len(self.lives[event.rule]) == 1:
                    self.terms[event.rule].append((event, [(found[2], int(found[1]), None)]))
            elif event.kind in ENDS and self.lives[event.rule]:
                self.lives[event.rule][-1][1] = event
        for call in sorted(self.by["rule"] + self.by["change"], key=lambda call: call.ended):
            body = call.body["rules"][0] if call.op == "rule" else call.body
            if not done(call) or call.body.get("dry_run") or (call.op == "rule" and call.answer[0]["error"]):
                continue
            if "sentence" in body:
                due = lambda seconds: seconds and call.began + seconds - self.gain(call.began, call.ended + seconds)
                self.terms[call.rule].append(
                    (call, [(where, copies, due(seconds)) for where, copies, seconds in SENTENCES[body["sentence"]][0]])
                )
            elif "where" in body:
                self.terms[call.rule].append((call, [(body["where"], body["copies"], None)]))
            elif "copies" in body:
                less = f"\\{body['exclude_expression']}" if body.get("exclude_expression") else ""
                olds = self.versions(call.rule, call.began, call.ended)
                if olds and all(len(old) > 1 for old in olds):
                    self.recounts.append((call, olds))
                self.terms[call.rule] += [(call, [(old[-1][0] + less, body["copies"], None)])  # Of two clauses, the last is left.
                                          for old in self.versions(call.rule, call.began, call.ended)]  # fmt: skip
        self.heirs = defaultdict(list)
        for call in self.by["drain"]:
            if call.body["move_rules"]:
                self.heirs[call.store].append((call.began, stores_for(call.body["to"])))

    def versions(self, rule, began, ended):
        terms = self.terms[rule]
        return [clauses for call, clauses in terms
                if call.began <= ended and not any(call.ended < later.began and later.ended < began for later, _ in terms)]  # fmt: skip

    def clauses(self, version, moment):
        """The least that a version asks at that moment. A clause asks for nothing from the moment when it may end."""
        result = []
        for where, copies, due in version:
            allowed = stores_for(where)
            for store in list(allowed) * 2:
                allowed |= {heir for began, heirs in self.heirs[store] if began < moment for heir in heirs}
            result += [(allowed, copies)] if not due or moment < due or len(version) == 1 else []
        return result

    def alive(self, rule, began, ended):
        """Surely, throughout. A call that stated it tells that sooner than the feed does."""
        stated = min((call.ended for call, _ in self.terms[rule]), default=NEVER)
        return any(min(start.ended, stated if number == 0 else NEVER) <= began and (not end or ended <= end.began)
                   for number, (start, end) in enumerate(self.lives[rule]))  # fmt: skip

    def sightings(self):
        """(rule, call) wherever a rule was shown as OK."""
        for call in filter(done, self.by["progress"]):
            yield from ((rule, call) for rule, one in call.answer.items() if one["state"] == "OK")
        for call in filter(done, self.by["rules_on"]):
            yield from ((one["id"], call) for one in call.answer if one["state"] == "OK")

    def spans(self, begin, end):
        """(call, until) for each call of the first kind, up to the beginning of the call that took it back."""
        for call in filter(done, self.by[begin]):
            yield (
                call,
                min(
                    (one.began for one in self.by[end] if one.store == call.store and one.began > call.began),
                    default=NEVER,
                ),
            )


# What was answered on the way


@check
def B1_listed_replicas_have_the_right_bytes(f):
    theirs = {(put.store, path_of(put.url)) for put in f.by["put"]}
    for call in filter(done, f.by["lookup"] + f.by["download"]):
        for file in call.answer:
            did = file.get("did") or did_of(file)
            urls = (
                [(s["store"], s["url"]) for s in file["sources"]]
                if "sources" in file
                else [(s, u) for s, us in file["rses"].items() for u in us]
            )
            for store, url in urls:
                path = path_of(url)
                there = any(
                    (s, p) == (store, path) and a <= call.ended and b > call.last for s, p, a, b in f.bytes[did]
                )
                yield (not there or (store, path) in theirs) and f"{did} at {store} {path}, at {f.t(call.ended)}"


@check
def R2_no_path_is_written_twice(f):
    theirs = {(put.store, path_of(put.url)) for put in f.by["put"]}
    put = {(store, path) for _, store, path, op in f.writes if op == "put"}  # A client's own path is K63.
    for place, count in Counter((store, path) for _, store, path, _ in f.writes).items():
        yield count > 1 and place not in theirs and place not in put and f"{place} {count} times"


@check
def B2_a_rule_is_never_ok_before_its_copies(f):
    for rule, call in f.sightings():
        versions = [f.clauses(version, call.ended) for version in f.versions(rule, call.last, call.ended)]
        for did in f.files(f.subject.get(rule, ""), call.last, call.ended, True) if versions else ():
            stores = f.holding(did, call.last, call.ended)
            yield (
                not any(meets(stores, v) for v in versions)
                and f"{rule} OK at {f.t(call.ended)}; {did} at {stores}, not {versions}"
            )


@check
def B2_acknowledged_rules_are_shown_and_others_are_not(f):
    removed = {call.rule: call for call in f.by["remove"] if done(call)}
    for call in filter(done, f.by["progress"]):
        for rule in call.body["ids"]:
            yield (
                rule not in call.answer
                and f.alive(rule, call.last, call.ended)
                and f"{rule} missing at {f.t(call.ended)}"
            )
            yield (
                rule in call.answer
                and rule in removed
                and removed[rule].ended < call.last
                and f"{rule} shown after removal"
            )
    for call in filter(done, f.by["rule"]):
        made = not call.body["dry_run"] and not call.answer[0]["error"]
        yield (
            made != bool(f.lives[call.rule])
            and f"{call.rule}: answered {str(call.answer)[:200]}, added {len(f.lives[call.rule])} times"
        )
    for call in filter(done, f.by["rules_on"]):
        shown = {one["id"] for one in call.answer}
        for rule in {event.rule for event in f.about[call.did] if event.rule}:
            yield (
                rule not in shown and f.alive(rule, call.last, call.ended) and f"{rule} not listed at {f.t(call.ended)}"
            )


@check
def B3_no_last_copy_is_deleted(f):
    for moment, store, path, did in f.deletions:
        ends = [e for e in f.about[did] if e.kind == "file.erased" and e.began <= moment]  # A restore may undo one.
        if f.confirmed.get(did, NEVER) < moment and all(f.taken_back(e) and moment > f.disaster.back for e in ends):
            yield not f.holding(did, moment, moment) and f"{did} at {store}, at {f.t(moment)}"


@check
def B3_U7_no_copy_goes_that_a_met_rule_needs(f):
    seen, gone = defaultdict(list), defaultdict(list)
    for rule, call in f.sightings():
        seen[rule].append(call)
    for deletion in f.deletions:
        gone[deletion[3]].append(deletion)
    for rule, calls in seen.items():
        for did in f.files(f.subject.get(rule, ""), 0, NEVER, False) - f.doubted:
            for moment, store, _, _ in gone[did]:
                call = max((call for call in calls if call.ended < moment), key=lambda call: call.last, default=None)
                if (
                    call
                    and f.alive(rule, call.last, moment)
                    and did in f.files(f.subject[rule], call.last, moment, True)
                ):
                    versions = [f.clauses(version, moment) for version in f.versions(rule, call.last, moment)]
                    stores = f.holding(did, moment, moment)
                    yield (
                        versions
                        and not any(meets(stores, v) for v in versions)
                        and f"{did} left {store} at {f.t(moment)}; {rule} {versions} has {stores}"
                    )


@check
def R9_listings_have_just_their_members(f):
    for call in filter(done, f.by["members"] + f.by["files"] + f.by["lookup"] + f.by["download"]):
        listed = [one.get("did") or did_of(one) for one in call.answer]
        ask = f.members if call.op == "members" else f.files
        sure, maybe = ask(call.did, call.last, call.ended, True), ask(call.did, call.last, call.ended, False)
        if call.op in ("lookup", "download"):
            sure = {
                did
                for did in sure
                if f.confirmed.get(did, NEVER) < call.last and did not in f.gone and did not in f.doubted
            }
        wrong = sure - set(listed), set(listed) - maybe, len(listed) - len(set(listed))
        yield any(wrong) and f"{call.op} of {call.did} at {f.t(call.ended)}: lacks, adds, repeats {wrong}"


@check
def R11_a_datasets_length_is_current(f):
    for call in filter(done, f.by["info"]):
        least, most = (len(f.files(call.did, call.last, call.ended, surely)) for surely in (True, False))
        yield (
            ":d" in call.did
            and not least <= call.answer["length"] <= most
            and f"{call.did}: {call.answer['length']} not in {least}..{most} at {f.t(call.ended)}"
        )


@check
def R8_a_complete_store_has_every_file(f):
    for call in filter(done, f.by["holders"]):
        for store in (one["store"] for one in call.answer if one["complete"]):
            for did in f.files(call.did, call.last, call.ended, True):
                yield (
                    store not in f.holding(did, call.last, call.ended)
                    and f"{call.did} at {store} lacks {did}, at {f.t(call.ended)}"
                )


@check
def R5_a_closed_collection_takes_nothing(f):
    closed = {}
    for call in f.by["close"]:
        if (
            done(call)
            and not call.body["open"]
            and not any(c.did == call.did and c.body["open"] and c.ended > call.began for c in f.by["close"])
        ):
            closed.setdefault(call.did, call.ended)
    for did, moment in closed.items():
        for member, sure, _, began, _ in f.links[did]:
            again = member in f.members(did, moment, moment, False)  # With `ignore_duplicate`.
            yield sure < NEVER and began > moment and not again and f"{member} joined {did} at {f.t(began)}"


@check
def R12_a_search_shows_acknowledged_metadata(f):
    values = defaultdict(list)
    for call in filter(done, f.by["make"] + f.by["metadata"]):
        values[call.did].append((call.began, call.body.get("value") or call.body.get("meta", {}).get("stream")))
    for call in filter(done, f.by["search"]):
        if call.world[0] == "t":
            now = {did: max((v for v in vs if v[0] < call.began), default=(0, None))[1] for did, vs in values.items()}
            due = {did for did, value in now.items() if value == call.stream and did.startswith(call.who + ":")}
            found = {did_of(one) if isinstance(one, dict) else f"{call.who}:{one}" for one in call.answer}
            yield ((due ^ found) - set(f.gone)) and f"{due ^ found} at {f.t(call.ended)}"


@check
def R5_a_monotonic_collection_loses_nothing(f):
    since = {call.did: call.ended for call in reversed(f.by["monotonic"]) if done(call)}
    for call in f.by["detach"]:
        yield (
            done(call)
            and since.get(call.did, NEVER) < call.began
            and f"{call.members} left {call.did} at {f.t(call.began)}"
        )
    for did, end in f.gone.items():
        for parent in f.parents[did]:
            with_it = parent in f.gone and f.gone[parent].began <= end.ended
            yield (
                since.get(parent, NEVER) < end.began
                and not with_it
                and did in f.members(parent, end.began - 0.01, end.began - 0.01, True)
                and f"{did} erased out of {parent}"
            )


@check
def E7_a_history_has_the_files_events(f):
    for call in filter(done, f.by["history"]):
        ids = [event["id"] for event in call.answer]
        missing = [e.kind for e in f.about[call.did] if e.ended < call.last and e.id not in ids]
        yield (
            missing or len(ids) > len(set(ids))
        ) and f"{call.did} at {f.t(call.ended)} lacks {missing}, repeats {len(ids) - len(set(ids))}"


@check
def F2_Q2_no_refusal_is_untrue(f):
    born = f.confirmed | {call.did: call.ended for call in f.by["make"] if done(call)}
    tight = f.by["start"][0].tight
    for call in f.calls:
        errors = (
            [call.answer]
            if 400 <= call.status < 500
            else call.answer
            if done(call) and call.op in ("rule", "start_upload")
            else ()
        )
        for error in filter(None, (one.get("error", one) if isinstance(one, dict) else None for one in errors)):
            text, kind = error["ExceptionMessage"], error["ExceptionClass"]
            if found := re.match(r"There is no file, dataset or container (\S+?)\.?$", text):
                did = found[1]
                yield (
                    born.get(did, NEVER) < call.last
                    and not (did in f.gone and f.gone[did].began < call.ended)
                    and f"{call.route}: {text} at {f.t(call.ended)}"
                )
            elif found := re.match(r"(\S+) is closed", text):
                yield (
                    not any(c.did == found[1] and c.began < call.ended for c in f.by["close"])
                    and f"{call.route}: {text}"
                )
            elif kind == "RuleNotFound":
                yield f.alive(call.rule or "", call.began, call.ended) and f"{call.route}: {text} at {f.t(call.ended)}"
            elif kind == "InsufficientAccountLimit":
                yield not any(account in text for account in tight) and f"{call.route}: {text}"
    for event in f.kinds["rule.stuck"]:
        yield (
            "quota" in (event.detail or "")
            and not (event.did[:3] in tight or event.did[:2] + "o" in tight)
            and f"{event.rule} at {f.t(event.began)}: {event.detail}"
        )


@check
def X2_a_stranger_changes_nothing(f):
    for call in f.by["intrude"]:
        yield done(call) and f"{call.who} {call.route} {call.body}"


@check
def AP1_U11_each_copy_is_for_a_live_rule_that_is_not_paused(f):
    """Guard copies, repairs and stops are left out, and so is whatever a fault may have held up."""
    excuses = [(one.began - 1, one.ended + 25) for one in f.by["fault"]] + [
        (call.began, call.ended + 40) for call in f.by["link"]
    ]
    sent = defaultdict(list)
    for call in f.by["start_upload"] + f.by["register"]:
        for file in call.body["files"]:
            sent[file["did"]].append(call.ended)
    for call in f.by["command_upload"]:
        for did in call.dids:
            sent[did] += [call.ended, *range(int(call.began), int(call.ended) + 1)]
    pauses = defaultdict(list)
    for call in f.by["change"]:
        if "paused" in call.body and done(call):
            pauses[call.rule].append(call)
    for event in f.kinds["replica.copied"]:
        did, began, ended = event.did, event.began - 8, event.ended
        if (
            did in f.doubted
            or any(began - 4 < moment < ended for moment in sent[did])
            or any(a < ended and began < b for a, b in excuses)
        ):
            continue
        above, left, wanted = {did}, [did], False
        while left:
            new = f.parents[left.pop()] - above
            above, left = above | new, left + list(new)
        for rule in {one.rule for name in above for one in f.about[name] if one.rule in f.subject}:
            lives = any(start.began < ended and (not end or began < end.ended) for start, end in f.lives[rule])
            paused = any(
                c.body["paused"]
                and c.ended < began
                and not any(not d.body["paused"] and c.began < d.ended and d.began < ended for d in pauses[rule])
                for c in pauses[rule]
            )
            allowed = [
                f.clauses([(where, 1, None)], ended)[0][0]
                for version in f.versions(rule, began, ended)
                for where, _, _ in version
            ]
            wanted |= (
                lives
                and not paused
                and did in f.beneath(f.subject[rule], began, ended, False)
                and (not allowed or any(event.store in one for one in allowed))
            )
        yield not wanted and f"{did} to {event.store} at {f.t(event.began)}"


@check
def D10_tape_copies_stay_until_an_erasure_is_final(f):
    seen = defaultdict(list)
    for rule, call in f.sightings():
        seen[rule].append(call)
    for event in f.kinds["rule.erased"]:
        back = min(
            (
                e.began
                for e in f.about[event.did]
                if e.kind in ("erasure.undone", "erasure.lapsed") and e.ended > event.began
            ),
            default=NEVER,
        )
        until = min(back, f.gone[event.did].began if event.did in f.gone else NEVER)
        call = max((c for c in seen[event.rule] if c.ended < event.began), key=lambda c: c.last, default=None)
        versions = call and f.versions(event.rule, call.last, event.ended)
        if not (versions and len(versions) == 1 and f.alive(event.rule, call.last, event.began)):
            continue
        tapes = [
            (allowed, copies) for allowed, copies in f.clauses(versions[0], event.ended) if allowed <= {"T1", "T2"}
        ]
        for moment, store, _, did in f.deletions if tapes else ():
            if (
                store[0] == "T"
                and event.ended < moment < until
                and did not in f.doubted
                and did in f.files(event.did, call.last, moment, True)
            ):
                yield (
                    not meets(f.holding(did, moment, moment), tapes)
                    and f"{did} left {store} at {f.t(moment)}, after {event.rule} on {event.did} was erased"
                )


@check
def P1_a_repeat_succeeds_if_its_first_try_did(f):
    for call in f.calls:
        if (
            call.route[:3] != "GET"
            and call.op not in ("lookup", "download", "check")
            and not (isinstance(call.body, dict) and call.body.get("dry_run"))  # It never took effect.
            and any(text.startswith("thrown away: 20") for _, _, text in call.failed)
        ):
            first = next(text for _, _, text in call.failed if text.startswith("thrown away: 20"))
            yield (
                not done(call)
                and call.status != 401
                and call.did not in f.gone
                and f"{call.route} {call.body}: {first[:80]}, then {str(call.answer)[:200]}"
            )


@check
def P7_no_call_ends_in_an_internal_error_or_unanswered(f):
    for call in f.calls:
        yield (
            (unsure(call) or call.status == 422)
            and call.status != 401
            and not (call.stock and call.status == 0)  # Rucio's client gives up after three tries.
            and f"{call.route} {call.body} at {f.t(call.began)}: {call.status} {str(call.answer)[:200]}"
        )


def excesses(f):
    """(text, whether it came back with a restored cell and has not grown since).

    Undos and drains may pass a limit, and ending rules leave held copies, so only `used` is judged.
    """
    one, first = f.disaster, {}
    alone = one and one.since and not one.rewound and f.by["start"][0].options["cells"] > 1
    for call in filter(done, f.by["quotas"]):
        for row in call.answer:
            after = alone and call.ended > one.lost
            came_back = after and 0 < row["used"] <= first.setdefault((row["account"], row["expression"]), row["used"])
            wrong = (row["limit"] is not None and row["used"] > row["limit"]) or min(row["used"], row["held"]) < 0
            yield wrong and f"{row} at {f.t(call.ended)}", came_back and row["held"] >= 0


@check
def Q6_use_stays_within_limits(f):
    yield from (not came_back and text for text, came_back in excesses(f))


@check
def Q6_restored_cell_passes_quota(f):
    yield from (came_back and text for text, came_back in excesses(f))


@check
def S5_capacities_hold(f):
    raised = f.by["capacity"][0].began
    for store in (
        s for s in STORES if "capacity" in STORES[s] and "capacity" not in f.by["start"][0].options["without"]
    ):
        late = lambda did, a: any(o.kind == "cut" and o.peers == "stores" and o.ended - 1 < a < o.ended + 40 for o in f.by["fault"]) and not any(
            e.kind == "replica.copied" and e.store == store and a - 1 < e.ended < a + 5 for e in f.about[did])  # late-bytes-pass-capacity.  # fmt: skip
        steps = [
            (t, sign * len(content(did)))
            for did, spans in f.bytes.items()
            for s, _, a, b in spans
            if s == store and did not in f.damaged and not late(did, a) and not f.undone(a)
            for t, sign in ((a, 1), (b, -1))
        ]
        total = 0
        for moment, step in sorted(steps):
            total += step
            yield (
                moment < raised
                and total > STORES[store]["capacity"] * 1.01 + 20000
                and f"{store} has {total} at {f.t(moment)}"
            )


@check
def S11_a_store_in_downtime_is_not_offered(f):
    for start, until in f.spans("downtime", "downtime_end"):
        for call in (
            call for call in f.by["download"] if done(call) and start.ended < call.last and call.ended < until
        ):
            behind = min([0, *(o.ahead for o in f.skews if o.began < call.ended and call.last < o.ended + 2)])
            yield (  # clocks.md: a downtime goes by the primary's time of day, right or wrong.
                datetime.fromisoformat(start.answer["start"]).timestamp() < call.last + behind
                and any(s["store"] == start.store for file in call.answer for s in file["sources"])
                and f"{start.store} at {f.t(call.ended)}"
            )


@check
def S12_a_drain_is_done_only_when_its_store_is_empty(f):
    for call in filter(done, f.by["drain_status"]):
        left = [did for did in f.confirmed.keys() - f.damaged if f.confirmed[did] < call.last
                and any(s == call.store and a < call.last and b > call.ended and ("/site/" not in p or did in f.registered) for s, p, a, b in f.bytes[did])]  # fmt: skip
        yield call.answer["done"] and left and f"{call.store} has {left[:3]} at {f.t(call.ended)}"


@check
def D16_a_pause_stops_all_endings(f):
    for call, until in f.spans("deletion_pause", "deletion_resume"):
        quiet = datetime.fromisoformat(call.answer["quiet_at"]).timestamp()
        for moment, store, path, _ in f.deletions:
            yield quiet < moment < until and f"{store} {path} deleted at {f.t(moment)}, quiet from {f.t(quiet)}"
        for event in (
            f.kinds["rule.expired"] + f.kinds["rule.erased"] + f.kinds["dataset.erased"] + f.kinds["replica.evicted"]
        ):
            yield call.ended < event.began and event.ended < until and f"{event.kind} {event.did} at {f.t(event.began)}"


@check
def U5_U6_a_rule_ends_only_by_order_and_not_early(f):
    for rule, lives in f.lives.items():
        calls = [
            c
            for c in f.by["rule"] + f.by["change"]
            if c.rule == rule and (done(c) or unsure(c)) and not c.body.get("dry_run")
        ]
        for _, end in (life for life in lives if life[1]):
            dues, locks = [], []
            for call in (call for call in calls if call.began < end.ended):
                body = call.body["rules"][0] if call.op == "rule" else call.body
                if "lifetime" in body or "sentence" in body:
                    seconds = (
                        SENTENCES[body["sentence"]][1]
                        if "sentence" in body
                        else body["lifetime"] and int(body["lifetime"][:-1])
                    )
                    dues = [
                        d
                        for d in dues
                        if d[0].ended > call.began or call.ended > end.began or ("sentence" in body and not seconds)
                    ]
                    dues.append((call, call.began + seconds - f.gain(call.began, end.ended) if seconds else NEVER))
                if "locked" in body:
                    locks = [one for one in locks if one[0].ended > call.began or call.ended > end.began] + [
                        (call, body["locked"])
                    ]
            yield (
                locks
                and all(locked and call.ended < end.began for call, locked in locks)
                and f"{end.kind} of locked {rule}"
            )
            if end.kind != "rule.removed":
                yield (
                    end.kind == "rule.expired"
                    and min((due for _, due in dues), default=NEVER) > end.ended
                    and f"{rule} {end.kind} at {f.t(end.began)}"
                )
            elif "kestrel-drain" not in lives[0][0].detail:
                asked = any(call.rule == rule for call in f.by["remove"]) or any(
                    e.kind in ("erasure.asked", "file.written_off") for e in f.about[end.did]
                )
                yield not asked and f"{rule} removed by {end.actor} at {f.t(end.began)}"


def orders(f, did, before):
    """(when it was given at the earliest, its delay) for each order on that name that was not surely taken back."""
    undos = [c for c in f.by["undo"] + f.by["lifetime"] if c.did == did and done(c) and c.ended < before]
    for call in f.by["erase"] + f.by["make"] + f.by["held_erase"]:
        if call.op == "held_erase":
            named = any(one["did"] == did for one in call.answer) if done(call) else unsure(call)
            back = [c for c in f.by["held_undo"] if done(c) and c.body == call.body and c.ended < before]
        else:
            named, back = (
                call.did == did and (done(call) or unsure(call)) and (call.op == "erase" or "lifetime" in call.body),
                [],
            )
        if named and not any(undo.began > call.ended for undo in undos + back):
            yield call.began, (call.body or {}).get("lifetime", 0)
    for call in f.by["lifetime"]:
        if (
            call.did == did
            and call.body["value"]
            and (done(call) or unsure(call))
            and not any(undo.began > call.ended for undo in undos)
        ):
            yield call.began, call.body["value"]
    for rule in {event.rule for event in f.about[did] if event.rule}:
        for call, _ in f.terms[rule]:
            body = call.route and (call.body["rules"][0] if call.op == "rule" else call.body)
            if body and SENTENCES.get(body.get("sentence"), (0, None))[1]:
                yield call.began, 6


@check
def D5_D13_data_ends_only_by_order_after_a_window(f):
    for did, end in f.gone.items():
        own = any(at + delay + WINDOW - f.gain(at, end.ended) <= end.ended for at, delay in orders(f, did, end.began))
        fathers = [p for p in f.parents[did] if ":f" in did and p in f.gone and p.split(":")[0] == did.split(":")[0]
                   and did in f.members(p, f.gone[p].began, f.gone[p].ended, False)]  # fmt: skip
        yield not own and not fathers and f"{did} erased at {f.t(end.began)} with no order"
        began, ended = (
            end.ended - WINDOW + 0.3 + f.gain(end.began - WINDOW, end.ended),
            end.began,
        )  # Surely within the window.
        moments = [began + (ended - began) * step / 16 for step in range(17)] if began < ended else []
        for parent in f.parents[did] if ":f" in did else ():
            keeps = parent.split(":")[0] != did.split(":")[0] or (not own and parent not in f.gone)
            yield (
                keeps
                and any(did in f.members(parent, m, m, True) for m in moments)
                and f"{did} erased at {f.t(end.began)}, in {parent} within its window"
            )
        above, left = {did}, [did]
        while left:
            new = f.parents[left.pop()] - above
            above, left = above | new, left + list(new)
        for rule in {
            event.rule
            for one in above
            for event in f.about[one]
            if event.rule in f.subject and "kestrel-drain" not in f.lives[event.rule][0][0].detail
        }:
            kept = [m for m in moments if f.alive(rule, m, m) and did in f.beneath(f.subject[rule], m, m, True)]
            yield kept and f"{did} erased at {f.t(end.began)}, under {rule} on {f.subject[rule]} at {f.t(kept[-1])}"


@check
def D11_an_undo_restates_the_ended_rules(f):
    for call in filter(done, f.by["erase"]):
        undo = min(
            (c for c in f.by["undo"] if c.did == call.did and c.began > call.ended and done(c)),
            key=lambda c: c.began,
            default=None,
        )
        expired = {event.rule for event in f.kinds["rule.expired"]}
        for rule in set(call.answer["ended_rules"]) - expired if undo else ():
            yield (
                not any(start.ended > call.began and number for number, (start, _) in enumerate(f.lives[rule]))
                and f"{rule} on {call.did}: {undo.answer}"
            )


@check
def F2_a_read_shows_the_last_acknowledged_or_shown_write(f):
    floor, last = Counter(), Counter()
    for call in sorted(f.by["probe_write"] + f.by["probe_read"], key=lambda call: call.began):
        signed_out = (
            call.status == 401
            and f.disaster
            and 0 in f.disaster.cells
            and f.disaster.began < call.ended
            and call.began < f.disaster.open
        )
        yield (
            call.status not in (0, 200, 201, 429, 503)
            and not signed_out
            and f"cell {call.cell} at {f.t(call.began)}: {call.status} {call.error}"
        )
        if done(call):
            lost = (
                f.disaster
                and f.disaster.since
                and call.cell in f.disaster.cells
                and call.ended > f.disaster.lost > last[call.cell] - 1
            )
            if lost:
                floor[call.cell] = max(
                    [
                        c.value
                        for c in f.by["probe_write"]
                        if c.cell == call.cell and done(c) and c.ended < f.disaster.since
                    ],
                    default=0,
                )
            last[call.cell] = call.began
            yield (
                call.value < floor[call.cell]
                and f"cell {call.cell} at {f.t(call.began)}: {call.value} after {floor[call.cell]}"
            )
            floor[call.cell] = call.value


def cell_of(fault):
    """None stands for all cells."""
    found = re.match(r"cell ?(\d+)", fault.name)
    return int(found[1]) if found else 0 if fault.name.startswith("catalogue") else None


def stalls(f):
    """(cell, from, until) between a probe's acknowledged writes."""
    for cell in {call.cell for call in f.by["probe_write"]}:
        calls = [call for call in f.by["probe_write"] if call.cell == cell]
        moments = [calls[0].began, *(call.ended for call in calls if done(call)), calls[-1].ended]
        yield from ((cell, began, ended) for began, ended in zip(moments, moments[1:]))


@check
def F1_CE6_writes_resume_unaided(f):
    """F3's 4 s are for an idle machine. Time in which an API process or a needed cell was away does not count."""
    for cell, began, ended in stalls(f):
        faults = [one for one in f.by["fault"] if one.began < ended and began < one.ended + 3]
        anywhere = f.by["start"][0].options["births"] != "random"
        excuses = [one for one in faults if one.role in ("api", "registrar", "cluster") or ((anywhere or cell_of(one) in (0, cell, None))
                   and (one.role == "cell" or (one.role == "catalogue" and not f.by["start"][0].options["ha"])))]  # fmt: skip
        left = ended - began - sum(min(one.ended + 3, ended) - max(one.began, began) for one in excuses)
        yield (
            left > STALL
            and f"cell {cell} from {f.t(began)} to {f.t(ended)}: {[(o.kind, o.name, f.t(o.began), f.t(o.ended)) for o in faults if o.role in ('catalogue', 'cell')]}"
        )
    for one in f.by["mended"]:
        yield not one.whole and f"a standby was missing from {f.t(one.began)} to {f.t(one.ended)}"


@check
def B6_S2_U22_CE6_others_trouble_holds_up_no_bystander(f):
    """From its upload to `rule.ok`. Seconds in or just after a fault of something that it needs do not count."""
    known = f.by["start"][0].options["births"] == "random" and "add_cell" not in f.by["start"][0].options["also"]
    for one in f.by["bystander"]:
        needed = [o for o in f.by["fault"] if o.role != "store" and (not known or cell_of(o) in (0, one.cell, None))]
        left = sum(
            not any(o.began <= second <= o.ended + 5 for o in needed)
            for second in range(int(one.began), int(one.ended))
        )
        expired = any(  # clocks.md: the primary's clock breaks the tie with our one machine. The rule waits for that upload.
            put.did.startswith("s0o:f999999.") and put.status in (401, 403) and one.began < put.began < one.ended
            and any(o.ahead < -30 and o.began < put.ended and one.began < o.ended + 5 for o in f.by["fault"] if o.role == "clock")
            for put in f.by["put"]
        )  # fmt: skip
        yield (
            left > STALL and not expired and f"{one.rule} in cell {one.cell}, from {f.t(one.began)} to {f.t(one.ended)}"
        )


@check
def P2_P3_P4_a_late_try_or_an_old_id_changes_nothing(f):
    """All other checks take these calls to have done nothing, and so judge them too."""
    for one in f.by["late_try"] + f.by["same_id"]:
        yield one.status == 500 and f"{one.what}: {one.answer}"
    for one in f.by["late_try"]:
        refused = not done(one) or (one.of == "rule" and one.answer[0]["error"])
        yield not refused and f"{one.what} at {f.t(one.began)}: {one.status} {str(one.answer)[:150]}"


@check
def L1_a_refusal_says_when_to_try_again(f):
    yield from (None for call in f.calls for _, status, _ in call.failed if status)
    yield from (one.what for one in f.by["no_retry_after"])


@check
def X5_X6_X7_a_token_works_until_it_is_revoked_and_never_after(f):
    for one in f.by["token_use"]:
        yield (
            done(one) if one.revoked else one.status == 401
        ) and f"token {one.serial}: {one.what} got {one.status} at {f.t(one.began)}"


@check
def B5_Q3_CE5_CE8_as_many_rules_as_fit_are_accepted(f):
    for one in f.by["competition"]:
        sized = [(len(content(did)), answer) for did, answer in zip(one.files, one.answers) if answer]
        left = one.limit - sum(size for size, answer in sized if not answer["error"])
        yield left < 0 and f"{one.account} is {-left} over its limit at {f.t(one.ended)}"
        for size, answer in sized:
            short = answer["error"] and answer["error"]["ExceptionClass"] == "InsufficientAccountLimit"
            yield (
                short
                and size <= left
                and f"{one.account} at {f.t(one.ended)}: {size} refused with {left} left: {answer['error']['ExceptionMessage']}"
            )


@check
def R1_R6_right_bytes_pass_and_wrong_ones_fail(f):
    puts = defaultdict(list)
    for put in f.by["put"]:
        puts[put.did, put.store].append(put)
    garbling = [one for one in f.by["fault"] if one.kind == "corrupt"]
    for call in filter(done, f.by["finish_upload"]):
        for did, one in zip(call.dids, call.answer):
            sent = [put for put in puts[did, call.store] if put.began < call.ended]
            yield (
                one["state"] == "available"
                and not f.holding(did, 0, call.ended)
                and f"{did} is available at {f.t(call.ended)}, with no right bytes"
            )
            if (
                one["state"] == "failed"
                and sent
                and all(done(put) and not put.spoilt for put in sent)
                and did not in f.doubted | f.gone.keys()
            ):
                excused = any(
                    fault.name == call.store and fault.began < call.ended and sent[0].began < fault.ended
                    for fault in garbling
                )
                yield not excused and f"{did} at {call.store} at {f.t(call.ended)}: {one['error']}"


@check
def C1_C3_C5_C11_the_commands_keep_their_word(f):
    """Their files count as confirmed members in all other checks."""
    for call in {call.did: call for call in f.by["command_upload"]}.values():
        patient = call.store != "S1"  # That one may be full, and gets only two tries.
        yield (
            patient
            and call.code != 0
            and not call.nothing_left
            and f"{' '.join(call.words)} never succeeded: {call.said[-300:]}"
        )
    for call in f.by["command_upload"] + f.by["command_download"]:
        yield (
            call.words[0] == "kestrel"
            and (call.code not in (0, 1, 75) or "Traceback" in call.said)
            and f"{' '.join(call.words)}: {call.code} {call.said[-300:]}"
        )
    for call in f.by["command_download"]:
        for did in call.dids:
            yield (
                (did in call.got or call.code == 0)
                and call.got.get(did) != adler(content(did))
                and f"{did} was not fetched right at {f.t(call.ended)}"
            )
    for call in filter(done, f.by["rules_on"]):
        yield (
            call.uploaded
            and len(call.answer) != 1
            and f"{call.did} has {len(call.answer)} rules after its upload, at {f.t(call.ended)}"
        )


@check
def B4_A8_dark_files_go_only_after_two_dumps_and_their_grace(f):
    planted = {(one.store, one.path): one for one in f.by["planted"] if one.did not in f.registered}
    named = {file["did"] for call in f.by["register"] if call.failed or unsure(call) for file in call.body["files"]}
    for moment, store, path, did in f.deletions:
        if (one := planted.get((store, path))) and did not in named:
            dumps = [
                call
                for call in f.by["collect"]
                if f"/{store}/" in call.route and call.began < moment - GRACE + f.gain(one.began, moment)
            ]
            yield (
                moment < one.began + 2 * GRACE - 1 - f.gain(one.began, moment) or len(dumps) < 2
            ) and f"{store} {path} lay from {f.t(one.began)} to {f.t(moment)}"


@check
def U5_U6_U14_a_clause_ends_in_its_time_and_only_so(f):
    ends = defaultdict(list)
    for event in (e for e in f.kinds["rule.changed"] if e.actor == "expirer" and e.detail.startswith("copies ")):
        ends[event.rule].append(event)
        versions = f.versions(event.rule, event.began, event.ended)
        yield (
            versions
            and not any(len(v) > 1 and v[0][2] and v[0][2] <= event.ended for v in versions)
            and f"{event.rule} lost a clause at {f.t(event.began)}"
        )
    for call, olds in f.recounts:
        over = any(
            old[0][2] and old[0][2] <= end.ended and end.began <= call.ended for old in olds for end in ends[call.rule]
        )
        yield not over and f"{call.rule} took {call.body} at {f.t(call.ended)}, with two live clauses"
    for rule in f.census.rules:
        versions = f.versions(rule["id"], f.census.began, NEVER)
        if versions and all(len(v) > 1 and v[0][2] for v in versions):
            yield rule["copies"] > 1 and f"{rule['id']} still has its clause of 12 s"


@check
def B1_X9_a_download_has_the_right_bytes(f):
    for one in (one for one in f.by["get"] if one.status == 200):
        garbled = any(
            o.kind == "corrupt" and o.name == one.store and o.began < one.ended and one.began < o.ended
            for o in f.by["fault"]
        )
        yield (
            one.adler32 != adler(content(one.did)) and not garbled and f"{one.did} from {one.store} at {f.t(one.ended)}"
        )


@check
def D2_a_deletion_leaves_a_settled_copy(f):
    theirs = {(put.store, path_of(put.url)) for put in f.by["put"]}
    listed = {(e.did, e.store) for e in f.kinds["replica.deleted"]}
    for moment, store, path, did in f.deletions:
        if (
            f.confirmed.get(did, NEVER) < moment
            and did not in f.gone
            and (store, path) not in theirs
            and (did, store) in listed
        ):
            ages = [NEVER if "settling" not in STORES[s] or "/site/" in p else moment - min(x[2] for x in f.bytes[did] if x[0] == s and x[3] >= a)
                    for s, p, a, b in f.bytes[did] if a <= moment < b]  # fmt: skip
            yield (
                ages
                and max(ages) < SETTLING - 0.5 - f.gain(moment - 20, moment)
                and f"{did} left {store} at {f.t(moment)}; the others are {ages} s old"
            )


@check
def UP1_RC4_no_confirmed_file_is_lost(f):
    """But for those whose settled bytes the load took itself. No disaster excuses this."""
    taken = {one.did for one in f.by["damaged"] if not one.power}
    again, have = {one.did: one.began for one in reversed(f.by["sent_again"])}, replicas(f)
    for did in f.confirmed.keys() - taken - f.gone.keys():
        lies = [store for store, found in f.census.found.items() if adler(content(did)) in found.values()]
        yield (
            f.confirmed[did] < again.get(did, 0)
            and f"{did}, confirmed at {f.t(f.confirmed[did])}, was a lost file at {f.t(again[did])}"
        )
        nameless = (
            did in f.registered and lies and f.undone(f.confirmed[did])
        )  # backup.md: its path does not tell its name.
        yield (
            not have.get(did)
            and not nameless
            and f"{did}, confirmed at {f.t(f.confirmed[did])}, has no replica. Its bytes are at {lies}"
        )


@check
def CL1_CL2_U5_a_lifetime_is_kept_by_a_true_clock(f):
    """Seconds in or soon after a fault of anything but a store or a clock may be added."""
    for call in (call for call in f.by["rule"] if call.timer and done(call) and not call.answer[0]["error"]):
        end = next((e for e in f.about[call.rule] if e.kind == "rule.expired"), None)
        yield not end and f"{call.rule} never ended"
        if end:
            yield (
                end.ended - call.began < call.timer - f.gain(call.began, end.ended) - 0.1
                and f"{call.rule} lived from {f.t(call.began)} to {f.t(end.ended)} only"
            )
            stops = [
                (o.began - 10, o.ended + 10)
                for o in f.by["fault"] + f.by["disaster"]
                if o.role not in ("store", "clock", "mover", "reaper", "auditor", "verifier")
            ]
            stops += [(c.began, until + 5) for c, until in f.spans("deletion_pause", "deletion_resume")] + [
                (a, b) for _, a, b in stalls(f) if b - a > 3
            ]
            ran = sum(not any(a <= second <= b for a, b in stops) for second in range(int(call.ended), int(end.began)))
            yield ran > call.timer + 15 and f"{call.rule} lived from {f.t(call.ended)} to {f.t(end.began)}"


@check
def L1_P6_a_flood_gets_whole_answers_or_clear_refusals(f):
    for flood in f.by["flood"]:
        yield from (
            (status not in (0, 200, 401, 429, 503) or not right) and f"{status} at {f.t(flood.began)}"
            for status, right in flood.answers
        )


@check
def TO_K_RC_a_take_over_or_restore_protects_as_it_says(f):
    one = f.disaster
    for expiry in f.by["cursor_expired"]:
        yield (not one or one.complete or expiry.ended < one.began) and f"a cursor was refused at {f.t(expiry.ended)}"
    if one:
        yield not one.paused and "deletion was not paused"
        yield not one.resumed and "deletion could not be resumed"
        yield one.behind and one.complete and "a survivor that had been away was called complete"
        yield not one.complete and not f.by["cursor_expired"] and "the old cursor was not refused"
        yield (
            one.reached
            and not one.rewound
            and one.began - one.reached > 10
            and not any(
                o.role == "catalogue" and o.ended > one.reached - 10 and o.began < one.began for o in f.by["fault"]
            )
            and f"the backup lacked {one.began - one.reached:.0f} s"
        )
        if 0 in one.cells and not one.complete and not one.trusted:
            yield (
                one.old_token == 200 or one.account != "SUSPENDED"
            ) and f"an old token got {one.old_token}, and its account is {one.account}"
        for moment, store, path, _ in f.deletions:
            theirs = (
                any(put.store == store and path_of(put.url) == path for put in f.by["put"])
                if one.back < moment < one.resuming
                else True
            )
            yield one.back + 12 < moment and not theirs and f"{store} {path} was deleted at {f.t(moment)}, in the pause"
        for event in (e for kind in ("rule.expired", "dataset.erased", "file.erased") for e in f.kinds[kind]):
            yield (
                one.back + 1 < event.began
                and event.ended < one.resuming
                and f"{event.kind} {event.did} at {f.t(event.began)}, in the pause"
            )


@check
def RC2_RC3_K13_what_a_disaster_must_keep_and_call_off(f):
    """Nothing is excused here."""
    one = f.disaster
    if not one or one.complete:
        return
    cell, now = lambda event: max(0, (event.id >> 47) - 31), f.census.began
    safe = {e.did for e in f.kinds["replica.uploaded"] if e.began < one.began and cell(e) not in one.cells}
    for did, shown in f.census.collections.items():
        if ":d" in did and did not in f.gone:
            lacking = f.members(did, one.lost, now, True) & safe - set(map(did_of, shown["files"] or ()))
            yield lacking and f"{did} has lost {lacking}, which are of other cells"
    for call in (
        c for c in f.by["rule"] if done(c) and c.ended < one.lost and not c.body["dry_run"] and not c.answer[0]["error"]
    ):
        if f.members(call.body["rules"][0]["did"], call.began, one.lost, True) & safe:
            ended = any(e.kind in ENDS for e in f.about[call.rule]) or any(c.rule == call.rule for c in f.by["remove"])
            yield (
                call.rule not in f.census.locks
                and not ended
                and f"{call.rule} has vanished, though another cell had a part of it"
            )
    for did, end in f.gone.items() if not one.trusted else ():
        if end.era and end.began > one.back and cell(end) in one.cells:
            asked = [
                e
                for name in {did} | f.parents[did]
                for e in f.about[name]
                if e.kind == "erasure.asked" and e.began > one.lost
            ]
            anew = [e for e in asked if not e.rule or any(c.ended > one.lost for c, _ in f.terms[e.rule])]
            yield (
                not anew
                and f"{did} was erased at {f.t(end.began)}, on an order from before the loss: {[(e.did, e.rule, cell(e)) for e in asked]}"
            )


@check
def K1_K7_K8_K9_K11_a_restore_to_a_moment_keeps_what_it_says(f):
    """Nothing is excused here."""
    if not (story := f.disaster and f.disaster.rewound and Entry(f.disaster.rewound)):
        return
    have, rules = replicas(f), {rule["id"]: rule for rule in f.census.rules}
    yield f.disaster.reached > story.moment + 0.01 and f"it went {f.disaster.reached - story.moment} s too far"
    yield set(story.counts) != {1} and f"the counters are {story.counts}, and were all 1 at that moment"
    yield f.disaster.old_token == 200 and "an old token works"
    yield f.disaster.account != "ACTIVE" and f"an account that nobody touched is {f.disaster.account}"
    yield story.leaver != "SUSPENDED" and f"a suspended account is {story.leaver}"
    for rule in filter(None, [story.older, story.extended, story.undone and story.restated]):
        yield (rule not in rules or rules[rule]["expires_at"]) and f"{rule} has ended, or is to"
    yield story.newer in rules and f"{story.newer} is newer than the moment"
    yield story.newer not in story.listed.replace("-", "") and f"lost-DATE.csv lacks {story.newer}"
    for did in (story.undone or []) + (story.saved or []):
        there = have.get(did) if ":f" in did else f.census.collections[did]["info"]
        yield not there and f"{did} was saved from its erasure, and has gone"
    members = set(map(did_of, f.census.collections[story.late]["files"] or ()))
    for did in f.confirmed.keys() & story.late_files:
        yield (not have.get(did) or did not in members) and f"{did} is not back in {story.late}"


@check
def B3_D2_no_deletion_relies_on_a_copy_that_had_long_gone(f):
    """The stores' logs do not show our own damage, so the other checks take such a copy for good. A token lives for 10 s."""
    taken = {(one.store, one.path): one.ended for one in reversed(f.by["damaged"])}
    for moment, store, path, did in f.deletions:
        if (
            did in f.damaged
            and (store, path) not in taken
            and f.confirmed.get(did, NEVER) < moment
            and did not in f.gone
        ):
            ends = [taken.get((s, p), NEVER) for s, p, a, b in f.bytes[did] if a <= moment + 0.05 and moment < b]
            stalled = sum(
                o.ended - o.began for o in f.by["fault"] if o.name == store and o.began < moment < o.ended + 3
            )
            yield (
                ends
                and max(ends) < moment - 15 - stalled
                and f"{did} left {store} at {f.t(moment)}; the others had gone by {f.t(max(ends))}"
            )


def overdrafts(f):
    """(text, whether lost uploads explain it). To the byte, until a repair may have overdrawn (N23), or a disaster has brought replicas back."""
    until = min(f.by["capacity"][0].began, (f.disaster and f.disaster.since) or NEVER)
    arrived = lambda e: any(
        o.kind in ("replica.uploaded", "replica.copied") and o.store == e.store and o.id < e.id for o in f.about[e.did]
    )
    unseen = [e for e in f.kinds["replica.bad"] if not arrived(e)]
    for call in (call for call in f.by["stores"] if done(call) and call.ended < until):
        for store in (store for store in call.answer if store["capacity"] and store["used_bytes"] is not None):
            here = lambda events: [e for e in events if e.store == store["name"] and e.began < call.ended]
            over = store["used_bytes"] - store["capacity"]
            over -= bool(here(f.kinds["replica.bad"])) * (store["capacity"] // 100 + 20000)
            text = (
                over > 0 and f"{store['name']} uses {store['used_bytes']} of {store['capacity']} at {f.t(call.ended)}"
            )
            yield text, over <= sum(len(content(e.did)) for e in here(unseen))


@check
def S5_UP10_CE5_no_store_is_shown_over_its_capacity(f):
    yield from (not explained and text for text, explained in overdrafts(f))


@check
def S5_lost_upload_takes_room_twice(f):
    yield from (explained and text for text, explained in overdrafts(f))


@check
def OS2_OS3_an_s3_url_dies_with_its_upload_and_the_secret_is_never_shown(f):
    """Whether a late part has changed its object is for the checks of bytes and paths to say too."""
    for one in f.by["late_put"]:
        yield done(one) and f"{one.did} took another part at {f.t(one.ended)}"
    yield f.by["logged"][0].secrets and f"the secret is in {f.by['logged'][0].secrets}"
    for one in [*f.calls, *f.by["events"], *f.by["operator"], f.census]:
        yield "be-shown-anywhere" in json.dumps(one) and f"the secret is in {one.route or one.op}"


# The feed, webhooks and subscriptions


@check
def U15_U21_a_subscription_gives_rules_just_while_it_lives(f):
    for one in f.by["campaign"]:
        if not (f.disaster and f.disaster.since and one.began < f.disaster.open and f.disaster.since < one.ended):
            for did, (least, most) in one.due.items():
                got = [e.rule for e in f.about[did] if e.kind == "rule.added" and e.detail.endswith(" for prod")]
                yield not least * (not one.cut_short) <= len(got) <= most and f"{did} got {got}, not {least} to {most}"


@check
def E1_each_event_comes_once(f):
    counts = Counter(event.id for event in f.events)
    yield from (count > 1 and f"{id} {count} times" for id, count in counts.items())
    yield from (id not in counts and f"{id} was skipped" for id in f.census.feed)
    for kind, op in ("dataset.created", "make"), ("container.created", "make"):
        made = Counter(event.did for event in f.kinds[kind])
        yield from (
            made[c.did] != 1 and f"{c.did} made {made[c.did]} times"
            for c in f.by[op]
            if done(c) and c.body["type"].lower() in kind
        )
    for kind in "file.erased", "dataset.erased", "container.erased":
        yield from (
            count > 1 and f"{kind} {did} {count} times" for did, count in Counter(e.did for e in f.kinds[kind]).items()
        )
    for rule, lives in f.lives.items():
        ends = sum(event.kind in ENDS for event in f.about[rule])
        yield len(lives) - ends != (rule in f.census.locks) and f"{rule}: {[e.kind for e in f.about[rule]]}"


@check
def E1_a_rule_is_added_and_ended_in_turn(f):
    """By ids. An end may be dated before the adding only if the call that ended it was already under way."""
    for rule in {event.rule for kind in ("rule.added", *ENDS) for event in f.kinds[kind]}:
        events = sorted((e for e in f.about[rule] if e.kind == "rule.added" or e.kind in ENDS), key=lambda e: e.order)
        yield events[0].kind != "rule.added" and f"{rule} ended before it was added"
        for one, later in zip(events, events[1:]):
            yield (one.kind in ENDS) == (later.kind in ENDS) and f"{rule}: {one.kind}, then {later.kind}"
            if later.kind in ENDS and later.began < one.began and not f.skews:
                calls = [
                    c for c in f.by["erase"] + f.by["remove"] + f.by["write_off"] if rule == c.rule or c.did == one.did
                ]
                racing = any(c.began <= later.began and one.began <= c.ended for c in calls)
                yield not racing and f"{rule}: {later.kind} at {f.t(later.began)} is dated before its adding"


@check
def WH3_a_webhook_gets_every_event_in_order(f):
    had, place = set(), {id: number for number, id in enumerate(f.census.feed)}
    for hook in f.by["hook"]:
        yield (not hook.signed or hook.size > 65536) and f"unsigned or large at {f.t(hook.began)}"
        had |= set(hook.ids) if hook.answered == 200 else set()
    for event in f.events if f.by["hook"] else ():
        yield (
            event.id not in had
            and not (f.undone(event.began) and not event.era)
            and event.ended < f.census.began - 10
            and f"{event.id} {event.kind} at {f.t(event.began)}"
        )
    order, sent, next_one = defaultdict(list), set(), Counter()
    for id in f.census.feed:
        order[id >> 47].append(id)
    for hook in f.by["hook"]:
        cell = hook.ids[0] >> 47
        if (
            f.disaster
            and not f.disaster.complete
            and max(0, cell - 31) in f.disaster.cells
            and hook.began < f.disaster.open + 20
        ):
            sent |= set(hook.ids) if hook.answered == 200 else set()
            continue  # The feed that has begun anew has its older events in another order.
        while next_one[cell] < len(order[cell]) and order[cell][next_one[cell]] in sent:
            next_one[cell] += 1
        due = order[cell][next_one[cell] : next_one[cell] + 1]
        yield due and place.get(hook.ids[0], -1) > place[due[0]] and f"{hook.ids[0]} before {due}"
        sent |= set(hook.ids) if hook.answered == 200 else set()


@check
def WH1_complete_comes_once_and_when_true(f):
    counts = Counter(event.rule for event in f.kinds["rule.complete"])
    yield from (
        count > 1 and f"{rule} {count} times: {[e.kind for e in f.about[rule]]}" for rule, count in counts.items()
    )
    yield from (
        one["complete"] and not counts[rule] and f"{rule} is complete, unannounced"
        for rule, one in f.census.progress.items()
    )
    for rule in f.census.rules:
        last = [e for e in f.about[rule["id"]] if e.kind in ("rule.added", "rule.ok", "rule.stuck")]
        yield (
            rule["state"] == "OK"
            and max(last, key=lambda e: e.order).kind != "rule.ok"
            and f"{rule['id']} is OK, unannounced"
        )
    for event in f.kinds["rule.complete"]:
        for did in f.beneath(event.did, event.began - 2, event.ended, True):
            if ":f" not in did:
                yield (
                    not any(c.did == did and c.began < event.ended and not c.body["open"] for c in f.by["close"])
                    and f"{event.rule}: {did} is open at {f.t(event.began)}"
                )
            else:
                versions = [f.clauses(v, event.ended) for v in f.versions(event.rule, event.began - 2, event.ended)]
                stores = f.holding(did, event.began - 2, event.ended)
                yield (
                    versions
                    and not any(meets(stores, v) for v in versions)
                    and f"{event.rule} at {f.t(event.began)}: {did} at {stores}"
                )
    for rule in f.census.rules:
        whole = [
            f.census.collections[did]["info"]
            for did in f.beneath(did_of(rule), f.census.began, f.census.began, True)
            if ":f" not in did
        ]
        due = rule["state"] == "OK" and all(info and not info["open"] for info in whole)
        yield (
            due
            and not f.census.progress[rule["id"]]["complete"]
            and f"{rule['id']} on {did_of(rule)} is not shown as complete"
        )


@check
def U15_subscriptions_give_each_match_its_rule_once(f):
    due = defaultdict(set)
    for call in f.by["make"] + f.by["metadata"] if "subscriptions" not in f.by["start"][0].options["without"] else ():
        if (
            done(call)
            and (stream := call.body.get("value") or call.body.get("meta", {}).get("stream")) in SUBSCRIPTIONS
        ):
            due[call.did].add("{1} of {0} for subs".format(*SUBSCRIPTIONS[stream]))
    for did in f.census.collections:
        got = sorted(e.detail for e in f.about[did] if e.kind == "rule.added" and e.detail.endswith(" for subs"))
        yield (
            got != sorted(due[did])
            and (did not in f.gone or len(set(got)) < len(got))
            and f"{did} got {got}, not {due[did]}"
        )


# The end


def still_hidden(f):
    """clocks.md: the date becomes a duration. So a primary that is behind makes it longer by as much."""
    stood = sum(ended - began for _, began, ended in stalls(f) if ended - began > 10)
    return {
        (call.did, call.store)
        for call in filter(done, f.by["unlist"])
        for skew in f.skews
        if "expires_at" in call.body and skew.ahead < 0 and skew.began < call.ended and call.began < skew.ended + 2
        if f.census.began < datetime.fromisoformat(call.body["expires_at"] + "Z").timestamp() - skew.ahead + stood
    }


def replicas(f):
    hidden = {(*place, "TEMPORARY_UNAVAILABLE") for place in still_hidden(f)}
    return {
        did: {s for s, state in file["states"].items() if state == "AVAILABLE" or (did, s, state) in hidden}
        for did, file in f.census.files.items()
        if file
    }


def locked(f):
    places = defaultdict(set)
    for locks in f.census.locks.values():
        for lock in locks:
            places[did_of(lock)].add(lock["rse"])
    return places


@check
def U1_all_comes_to_rest(f):
    yield f.by["rested"][0].signs and str(f.by["rested"][0].signs)
    for rule in f.census.rules:
        why = f.census.why.get(rule["id"])
        yield (
            rule["state"] != "OK"
            and f"{rule['id']} on {did_of(rule)}, {rule['copies']} of {rule['rse_expression']}: {str(why)[:500]}"
        )
    for problem in f.census.views["status"]["problems"]:
        yield (
            problem["kind"] not in ("dark_files", "audit_waiting")
            and f"{problem['summary']} {str(problem['cases'])[:400]}"
        )
    for store, one in f.census.views["rebalances"].items():
        yield (
            one and not one["done"] and not (store[0] == "T" and not one["bytes_to_copy"]) and f"the rebalance {one}"
        )  # Tape may be kept for an undo.
    yield (
        f.census.views["drain"]
        and not f.census.views["drain"]["done"]
        and f"the drain {str(f.census.views['drain'])[:600]}"
    )


@check
def E8_kestrel_finds_no_breach_itself(f):
    yield from [None, *f.census.views["check"]["breaches"]]
    for call in filter(done, f.by["check"]):
        yield from (f"at {f.t(call.began)}: {breach}" for breach in call.answer["breaches"])


@check
def F2_confirmed_files_and_members_survive(f):
    have, now = replicas(f), f.census.began
    for did in f.confirmed.keys() - f.gone.keys() - {event.did for event in f.kinds["file.written_off"]}:
        yield not have.get(did) and f"{did} has no replica"
    for did in f.gone:
        yield (
            f.census.files.get(did) or f.census.collections.get(did, {}).get("info")
        ) and f"{did} is erased, and shown"
    for did, one in f.census.collections.items():
        tries = [call for call in f.by["command_upload"] if call.did == did]
        refused = tries and all(call.code for call in tries) and not f.about[did]  # Its store was down or full.
        yield not one["info"] and did not in f.gone and not refused and f"{did} has vanished"
        for key, ask in ("members", f.members), ("files", f.files):
            listed = set(map(did_of, one[key] or ()))
            wrong = ask(did, now, now, True) - listed, listed - ask(did, now, now, False)
            yield one["info"] and ":spared." not in did and any(wrong) and f"{did} lacks, adds {wrong}"
        if one["info"] and ":d" in did:
            figures = len(one["files"]), sum(file["bytes"] for file in one["files"])
            yield (one["info"]["length"], one["info"]["bytes"]) != figures and f"{did}: {one['info']}, not {figures}"
        files = list(map(did_of, one["files"] or ()))
        whole = set.intersection(*(have.get(file, set()) for file in files)) if files else set()
        said = {row["store"] for row in one["stores"] or () if row["complete"]}
        yield files and said != whole and f"{did} is said to be whole at {said}, and is at {whole}"


@check
def U1_U4_locks_are_just_what_the_rules_ask(f):
    have, hot = replicas(f), [s["name"] for s in f.census.views["stores"] if s["attributes"].get("hot") == "yes"]
    for rule in (rule for rule in f.census.rules if rule["state"] == "OK"):
        did, places, locks = did_of(rule), defaultdict(set), f.census.locks[rule["id"]]
        for lock in locks:
            places[did_of(lock)].add(lock["rse"])
        files = {did} if ":f" in did else set(map(did_of, f.census.collections[did]["files"]))
        yield files != set(places) and f"{rule['id']} on {did}: locks and files differ in {files ^ set(places)}"
        figures = len(locks), sum(len(content(did_of(lock))) for lock in locks)
        yield (
            rule["locks_ok_cnt"],
            rule["bytes"],
        ) != figures and f"{rule['id']}: counts {rule['locks_ok_cnt'], rule['bytes']}, not {figures}"
        allowed = (
            stores_for(rule["rse_expression"], hot) | set(rule["heirs"])
            if "+" not in rule["rse_expression"] and not rule["wish"]
            else set(STORES)
        )
        versions = [f.clauses(version, NEVER) for version in f.versions(rule["id"], f.census.began, NEVER)]
        if any(f.undone(call.ended) for call, _ in f.terms[rule["id"]]):  # Its last change may have been lost.
            versions += [f.clauses(version, NEVER) for version in f.versions(rule["id"], f.disaster.since - 1, NEVER)]
        for file, stores in places.items():
            alone = ":c" not in did or rule["grouping"] != "DATASET" or len(f.parents[file]) < 2
            wrong = not stores <= have.get(file, set()) & allowed or (alone and len(stores) != rule["copies"])
            wrong = wrong or (versions and not any(meets(stores, version) for version in versions))
            yield (
                wrong
                and f"{rule['id']} on {did}, {rule['copies']} of {rule['rse_expression']} {rule['grouping']} {rule['heirs']}: {file} locked at {stores}, is at {have.get(file)}"
            )
        divided = any("divid" in (event.detail or "") for event in f.about[rule["id"]])
        if (rule["grouping"] == "ALL" or (":d" in did and rule["grouping"] == "DATASET")) and not divided:
            yield (
                len(set(map(frozenset, places.values()))) > 1
                and f"{rule['id']} on {did} {rule['grouping']} is not together: {set(map(frozenset, places.values()))}"
            )


@check
def D1_spare_copies_go(f):
    locks, now = locked(f), f.census.began
    erasing = {file for one in f.census.views["erasures"] for file in f.files(one["did"], 0, now, False)}
    for did, stores in replicas(f).items():
        spare = stores - locks[did] - {"CACHE"} - ({"T1", "T2"} if did in erasing else set())
        yield len(spare) > (0 if locks[did] else 1) and f"{did} is at {stores}, and locked at {locks[did]}"


@check
def B10_the_catalogue_and_the_stores_agree(f):
    listed = {
        (s, path_of(url)): did
        for did, file in f.census.files.items()
        if file
        for s, urls in file["rses"].items()
        for url in urls
    }
    for (store, path), did in listed.items():
        yield f.census.found[store].get(path) != adler(content(did)) and f"{store} lacks {path}"
    for store, found in f.census.found.items():
        newer = {path for moment, s, path, _ in f.writes if s == store and f.undone(moment)} | {
            one.path for one in f.by["planted"] if f.undone(one.began)
        }
        yield from (
            did_at(path)
            and (store, path) not in listed
            and path not in newer
            and not ("/site/" in path and did_at(path) not in f.registered)
            and f"{store} has {path} unlisted"
            for path in found
        )
    garbling = {fault.name for fault in f.by["fault"] if fault.kind == "corrupt"}
    for store, losses in f.census.views["losses"].items():
        for loss in losses:  # What was sent to a bare mount is lost, but must not have been confirmed.
            sent_in_vain = any(o.kind == "bare" and o.name == store for o in f.by["fault"]) and not any(
                s == store and a < datetime.fromisoformat(loss["found_at"]).timestamp()
                for s, _, a, _ in f.bytes[loss["did"]]
            )
            was_open = f.disaster and not any(s == store and a < f.disaster.lost for s, _, a, _ in f.bytes[loss["did"]]) and any(
                c.began < f.disaster.lost and c.body["store"] == store and any(one["did"] == loss["did"] for one in c.body["files"]) for c in f.by["start_upload"])  # fmt: skip
            went = (
                f.disaster
                and f.disaster.since
                and any(
                    (s, d) == (store, loss["did"]) and f.disaster.since < t < f.disaster.lost + 12
                    for t, s, _, d in f.deletions
                )
            )
            yield (
                loss["did"] not in f.doubted
                and store not in garbling
                and not (sent_in_vain or was_open or went)
                and f"{loss}"
            )


@check
def Q4_Q6_US2_the_books_are_right(f):
    have, used, locks, views = replicas(f), Counter(), locked(f), f.census.views
    for lock in (lock for locks in f.census.locks.values() for lock in locks):
        used[lock["account"], lock["rse"]] += len(content(did_of(lock)))
    held = Counter()
    for row in views["held"]:
        held[row["account"], row["store"]] += row["bytes"]
    for row in views["quotas"]:
        due = [sum(sums[row["account"], store] for store in stores_for(row["expression"])) for sums in (used, held)]
        yield [row["used"], row["held"]] != due and f"{row}, not {due}"
    paid = Counter(one["did"] for one in views["held/files"])
    yield sum(one["bytes"] for one in views["held/files"]) != sum(held.values()) and "held files and their sums differ"
    for did, stores in have.items():
        yield (
            stores
            and paid[did] != (not locks[did])
            and f"{did} at {stores}, locked at {locks[did]}, is held {paid[did]} times"
        )
    series = lambda by: {one["name"]: one["bytes"][-1] for one in views[f"usage?by={by}&limit=100"]["series"]}

    def usage(by, name, due):
        """Its figure, less the copies that were deleted between its count and the census, if that is the difference."""
        counted, said = datetime.fromisoformat(views[f"usage?by={by}&limit=100"]["counted_at"]), series(by).get(name, 0)
        since = sum(
            len(content(e.did))
            for e in f.kinds["replica.deleted"]
            if datetime.fromisoformat(e.at) > counted
            and counted.timestamp() < e.ended
            and name == (e.store if by == "store" else e.did.split(":")[0])
        )
        return due if said == due + since else said

    for store in views["stores"]:
        sizes = [len(content(did)) for did, stores in have.items() if store["name"] in stores]
        said = store["files"], store["bytes"], store["used_bytes"], usage("store", store["name"], sum(sizes))
        yield said != (len(sizes), *[sum(sizes)] * 3) and f"{store['name']}: {said}, not {len(sizes), sum(sizes)}"
    scopes, subjects = Counter(), {did_of(rule) for rule in f.census.rules}
    members = [
        (did, did_of(file))
        for did, one in f.census.collections.items()
        if ":c" not in did
        for file in one["files"] or ()
    ]
    loose = [(did, did) for did in subjects - {file for _, file in members} if ":f" in did]
    for scope, file in {(did.split(":")[0], file) for did, file in members + loose}:  # accounting.md: "each once".
        scopes[scope] += len(content(file)) * len(have.get(file, ()))
    yield from (
        usage("scope", scope, due) != due and f"usage of scope {scope}: {series('scope').get(scope)}, not {due}"
        for scope, due in scopes.items()
    )
    copies, by_link, by_activity = (
        len(f.kinds["replica.copied"]),
        *(sum(views.get(key, views["usage/traffic"])["total"]["files"]) for key in ("usage/traffic", "activities")),
    )
    kills = any(fault.kind == "kill" and "mover" in fault.name for fault in f.by["fault"])
    yield (
        by_link != by_activity or by_link > copies * 1.01 or (by_link < copies and not kills)
    ) and f"{copies} copies, {by_link} by link, {by_activity} by activity"
    for account in {account for account, _ in used + held}:
        due = sum(size for (who, _), size in (used + held).items() if who == account)
        yield (
            usage("account", account, due) != due and f"usage of {account}: {series('account').get(account)}, not {due}"
        )


@check
def D7_an_erasure_waits_only_for_a_reason(f):
    now, subjects = f.census.began, {did_of(rule) for rule in f.census.rules}
    for one in f.census.views["erasures"]:
        did = one["did"]
        covered = any(did in f.beneath(subject, now, now, False) for subject in subjects)
        kept = any(did in f.members(parent, now, now, False) for parent in f.parents[did]) or did in f.destroyed
        yield not covered and not kept and str(one)
    waiting = {one["did"] for one in f.census.views["erasures"]}
    for call in filter(done, f.by["erase"]):
        back = any(
            (e.kind in ("erasure.undone", "erasure.lapsed") or (e.kind == "file.abandoned" and ":f" in call.did))
            and e.ended > call.began
            for e in f.about[call.did]
        )
        yield (
            not back
            and call.did not in waiting
            and call.did not in f.gone
            and f"the erasure of {call.did} at {f.t(call.ended)} has vanished"
        )
    ruled = {event.did for event in f.kinds["rule.added"]}
    for did, end in f.gone.items():
        for file in f.members(did, end.began - 0.01, end.began - 0.01, True) if ":d" in did else ():
            alone = (
                f.parents[file] == {did}
                and file not in ruled
                and file.split(":")[0] == did.split(":")[0]
                and file in f.confirmed
            )
            lapsed = any(
                c.account == did.split(":")[0] and c.began < end.ended + 5 and end.began < c.ended + 5
                for c in f.by["suspend"]
            )  # D14.
            left = any(  # The dataset was still there to answer, however early its event may be dated.
                done(c) and c.did == did and file in c.members and c.ended > end.began - 0.01 for c in f.by["detach"]
            )
            yield alone and file not in f.gone and not lapsed and not left and f"{file} has outlived {did}"


@check
def E10_no_process_logs_an_error(f):
    """No promise, but a source of leads."""
    kinds = Counter(
        re.sub(r"\d+", "N", line.partition('"message"')[2][:110] + " ... " + line.strip()[-200:])
        for line in f.by["logged"][0].errors
    )
    yield from [None, *(f"{count} x {text}" for text, count in kinds.items())]


def judge(entries):
    """For each check, how many cases it judged, and the breaches."""
    facts = Facts(entries)
    doubts, verdicts, facts.excused = Doubts(facts), {}, defaultdict(list)
    for function in CHECKS:
        name, cases = function.__name__, []
        try:
            cases.extend(function(facts))
        except Exception:
            cases.append(f"THE CHECK CRASHED\n{traceback.format_exc(-1)}")
        verdicts[name] = len(cases), []
        for text in dict.fromkeys(map(str, filter(None, cases))):
            (facts.excused[name] if doubts.excuse(name, text) else verdicts[name][1]).append(text)
    return facts, verdicts


def read(folder):
    return [json.loads(line) for line in (Path(folder) / "record.jsonl").open()]


if __name__ == "__main__":
    try:
        facts, verdicts = judge(read(sys.argv[1]))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{len(facts.calls)} calls, {len(facts.confirmed)} confirmed files, {len(facts.lives)} rules, {len(facts.events)} events, "
          f"{len(facts.deletions)} deletions, {len(facts.by['fault'])} faults, {sum(cases for cases, _ in verdicts.values())} cases")  # fmt: skip
    print("Faults:", dict(Counter(one.kind for one in facts.by["fault"])))
    for name, texts in facts.excused.items():
        print(
            f"Excused by the disaster: {len(texts)} under {name}", *texts[:5] * ("--excused" in sys.argv), sep="\n    "
        )
    for name, (cases, breaches) in verdicts.items():
        if breaches or not cases:
            print(
                f"{name}: {len(breaches)} of {cases}",
                *breaches[: int(next(filter(str.isdigit, sys.argv[2:]), 4))],
                sep="\n    ",
            )
    for text, count in Counter(f"{one.step}: {one.said}" for one in facts.by["slip"]).items():
        print(f"The load slipped {count} times in {text}")
    print("Rucio's client:", dict(Counter(call.status for call in facts.calls if call.stock)), "S3:",
          dict(Counter(line["op"] for log in facts.by["store_log"] if log.store == "S1" for line in log.lines)))  # fmt: skip
    allowed = ("E10", *facts.by["start"][0].options.get("allow", ()))
    breached = any(breaches for name, (_, breaches) in verdicts.items() if not name.startswith(allowed))
    idle = [
        name for name, (cases, _) in verdicts.items() if not cases and name.startswith(("B1_l", "B2", "B3_no", "R9"))
    ]
    sys.exit(
        1 if breached else 2 if idle or len(facts.by["slip"]) > 50 else 0
    )  # A load that did nothing proves nothing.
