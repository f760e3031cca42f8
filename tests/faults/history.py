"""What a record proves about each file, copy and rule, whatever became of the calls whose outcome is unknown.

A call takes effect at some moment between its sending and its answer. So a thing surely holds only from the answer to
the call that made it until the sending of the first call that could end it.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

from msgspec import structs
from msgspec.structs import replace

from tests.faults.record import NEVER, BareEvent, Call, Damage, Directories, Fault, Kept, OnDisk, Rejoined, StoreEvent
from tests.faults.terms import ERASURE_WINDOW, object_of
from tests.support.stored import name_first

LONGEST_WAIT = 90  # The census outwaits a clock that was this many seconds ahead.
TIMERS = 40  # Seconds after a call in which Kestrel may still begin a wait for it.
LOST_TO_A_JUMP = 10  # Seconds of a wait, by docs/clocks.md. A slow clock jumps ahead when it is put right.
SKEW_LINGERS = 2  # Seconds by which a clock may be put right later than planned.
THE_END = Call("", "", {}, 1e18)  # Stands for the look at the disks, or at a whole feed.


def file_of(path):
    return name_first(object_of(path)).partition(".")[0]


def cell_in(path):
    """A path's suffix begins with its file's id."""
    return int(name_first(object_of(path)).rpartition(".")[2].partition("-")[0], 16) >> 48


def cell_of_event(event):
    return max(0, 1 + (event["id"] - 2**52 >> 47))


class Contradiction(str):
    """A complaint that a call's answer denies some of these facts. No other kind can be put down to a lost cell.

    A fact is an operation and the names that it was done to. `denied` is how many must be false.
    """

    def __new__(cls, text, call, *facts, denied=1):
        self = super().__new__(cls, text)
        self.call, self.facts, self.denied = call, facts, denied
        return self


@dataclass
class Copy:
    """The life of one path at one store."""

    store: str
    path: str
    written: float = NEVER  # When the file's right bytes were all there.
    deleted: float = NEVER
    damaged: float = NEVER
    writes: int = 0
    on_disk: OnDisk | None = None
    moved_from: str | None = None  # The client's path, if its bytes were written there.

    def there(self, start, end):
        """Whether Kestrel had written it and not deleted it at some moment of that time."""
        return self.written <= end and self.deleted >= start


@dataclass
class File:
    name: str
    facts: tuple[int, int]
    verified: float = NEVER  # When a client first heard that it was available.
    copies: list[Copy] = field(default_factory=list)  # Kestrel's own. Only these may be listed, or count for a rule.
    sent: list[Copy] = field(default_factory=list)  # At paths that a client had a URL for.

    def deletions(self, stores):
        return [("deleted", copy.store, copy.path) for copy in self.copies if copy.store in stores]


@dataclass
class Rule:
    id: str
    did: str
    stores: list[str]
    copies: int
    account: str
    lifetime: int | None
    accepted: float = NEVER
    until: float = NEVER  # The earliest moment at which it may have ended.
    gone: float = NEVER  # From when it must not be shown.

    @property
    def grounds(self):
        return [("add rule", self.id), ("extend", self.id)]

    def lives(self, start, end):
        return self.accepted <= start and end < self.until


@dataclass
class Link:
    since: float = NEVER
    until: float = NEVER
    gone: float = NEVER


class History:
    def __init__(self, lines, slack=0.0):
        """`slack` is how far the clocks of the stores' and the users' machines may differ."""
        self.slack = slack
        self.calls = defaultdict(list)
        for call in sorted((line for line in lines if isinstance(line, Call)), key=lambda call: call.sent):
            self.calls[call.op].append(call)
        self.faults = [line for line in lines if isinstance(line, Fault)]
        self.rejoined = {line.fault_began: line.seconds for line in lines if isinstance(line, Rejoined)}
        self.skews = [fault for fault in self.faults if (fault.kind, fault.part) == ("skew", "catalogue machine")]
        self.directories = {cell for line in lines if isinstance(line, Directories) for cell in line.cells}
        self.damage = [line for line in lines if isinstance(line, Damage)]
        self.kept = [line for line in lines if isinstance(line, Kept)]
        # The closing restore takes writes back, so what the stores do after it has a check of its own.
        self.restore = next((call for call in self.calls["command"] if "--to" in call.about["words"]), THE_END)
        logged = sorted((line for line in lines if isinstance(line, StoreEvent)), key=lambda event: event.time)
        self.after_restore = [event for event in logged if self.restore.sent <= event.time]
        logged = [event for event in logged if event.time < self.restore.sent]
        self.events = [event for event in logged if not isinstance(event, BareEvent)]
        self.bare_events = [event for event in logged if isinstance(event, BareEvent)]
        self.files = {
            call.about["file"]: File(call.about["file"], (call.about["bytes"], int(call.about["adler32"], 16)))
            for call in self.calls["upload"]
        }
        self.copies = {}
        self._given = {(call.about["store"], call.about["path"]) for call in self.calls["put"]}
        self.rules = {}
        self.rules_on = defaultdict(list)
        self.children = defaultdict(dict)
        self.parents = defaultdict(dict)
        self.erasures = {call.about["did"]: call for call in self.calls["erase"]}
        self.undone = {call.about["did"]: call for call in self.calls["undo"]}
        self._follow_lapses()
        self._follow_stores([line for line in lines if isinstance(line, OnDisk)])
        self._follow_files()
        self._follow_rules()
        self._follow_links()

    def listings(self):
        """(call, row, file, store, path) for each replica that an answer called available."""
        for call in self.calls["look up"] + self.calls["download"]:
            for row in call.answer if call.done else []:
                if call.op == "download":
                    name, sources = row["did"].partition(":")[2], [(s["store"], s["url"]) for s in row["sources"]]
                else:
                    name, sources = row["name"], [(store, p) for store, paths in row["rses"].items() for p in paths]
                for store, path in sources:
                    yield call, row, self.files[name], store, path

    def final(self, op):
        """The census's calls."""
        return [call for call in self.calls[op] if call.about.get("final")]

    def spells(self, store, kinds, start, end):
        faults = (fault for fault in self.faults if fault.kind in kinds and fault.detail == store)
        end += self.slack  # The store's clock stamps the spell, and a user's the call.
        return [fault for fault in faults if fault.began <= end and start <= fault.began + fault.seconds + 1]

    @cached_property
    def pauses(self):
        """Each acknowledged pause of deletion, with the calls to resume that followed it."""
        pauses = (call for call in self.calls["pause"] if call.done)
        return [(pause, [call for call in self.calls["resume"] if pause.sent < call.answered]) for pause in pauses]

    @cached_property
    def downtimes(self):
        """(call, the calls that cancelled it) for each. A store's operator tells one such story at a time."""
        cancellations = defaultdict(list)
        for call in self.calls["cancel downtime"]:
            cancellations[call.about["downtime"]].append(call)
        return [(call, cancellations[call.id]) for call in self.calls["downtime"]]

    def maybe_in_downtime(self, store, start, end):
        """A try that was never answered may have begun one at any later time."""
        return any(
            call.about["store"] == store
            and call.sent <= end
            and not (call.status and any(each.done and each.answered < start for each in cancellations))
            for call, cancellations in self.downtimes
        )

    def seen_ok(self):
        for call in self.calls["progress"]:
            for id_, progress in call.answer.items() if call.done else []:
                if progress["state"] == "OK":
                    yield call, self.rules[id_]

    def files_under(self, did, start, end):
        """The verified files that were surely beneath it for all that time."""
        if did in self.files:
            return {did} if self.files[did].verified <= start else set()
        links = self.children[did].items()
        below = (
            self.files_under(child, start, end) for child, link in links if link.since <= start <= end < link.until
        )
        return set().union(*below)

    def grounds(self, did, name):
        """The facts by which a file is beneath a DID."""
        between = (parent for parent in self.parents[name] if did in self.parents[parent])
        links = [(did, name), *(link for parent in between for link in [(did, parent), (parent, name)])]
        return [("finish", name), *(("attach", *link) for link in links)]

    def above(self, did):
        """(collection, since, until) for each time in which the DID was surely beneath a collection."""
        for parent, link in self.parents[did].items():
            yield parent, link.since, link.until
            for ancestor, since, until in self.above(parent):
                yield ancestor, max(since, link.since), min(until, link.until)

    def clock_error(self, start, end, each=NEVER):
        """The most by which the catalogue's clocks were wrong in that time, if no fault counts for over `each`."""
        wrong = [f for f in self.skews if f.began <= end and f.began + f.seconds + SKEW_LINGERS >= start]
        return sum(min(abs(fault.detail), each) for fault in wrong)

    def soonest(self, start, seconds):
        """When a wait of Kestrel's may end at the earliest, given the catalogue's clocks that were wrong meanwhile."""
        end = start + seconds
        return max(start, end - self.clock_error(start, end, LOST_TO_A_JUMP)) - self.slack

    def clock_was_wrong(self, call):
        return any(f.began <= call.answered and f.began + f.seconds + SKEW_LINGERS >= call.sent for f in self.skews)

    @cached_property
    def postponed(self):
        """The collections and files that were in use while a catalogue's clock was far ahead.

        A lifetime or window that began then rightly ends long after the run, so their end cannot be judged.
        """
        jumps = [f for f in self.skews if f.detail > LONGEST_WAIT]
        used = defaultdict(list)
        for op in ("create", "upload", "add rule", "extend", "remove rule", "erase") if jumps else ():
            for call in self.calls[op]:
                did = call.about.get("did") or self.rules[call.about["rule"]].did
                used[did] += [call.sent, min(call.answered, call.sent + LONGEST_WAIT)]
        for pause, resumptions in self.pauses:  # What it held up begins only afterwards.
            resumed = min((call.answered for call in resumptions), default=NEVER)
            for moments in used.values():
                if pause.sent <= max(moments) + TIMERS and min(moments) <= resumed:
                    moments.append(resumed)
        dids = {
            did
            for did, moments in used.items()
            for jump in jumps
            if min(moments) <= jump.began + jump.seconds + SKEW_LINGERS and jump.began <= max(moments) + TIMERS
        }
        return dids | {child for did in dids for child in self.children[did]}

    def _copy(self, store, path):
        if not (copy := self.copies.get((store, path))):
            copy = self.copies[store, path] = Copy(store, path)
            if file := self.files.get(file_of(path)):
                (file.sent if (store, path) in self._given else file.copies).append(copy)
        return copy

    def _follow_stores(self, on_disk):
        logged, short, moved_while_open = set(), set(), {}
        for event in self.events:
            if event.op == "put" and event.outcome in ("ok", "partial", "failed"):
                path = moved_while_open.pop((event.store, event.path), event.path)
                event = structs.replace(event, path=path)
            copy, file = self._copy(event.store, event.path), self.files.get(file_of(event.path))
            if event.op == "move":
                if event.outcome == "ok" and self._follow_move(event, copy):
                    logged.add((event.store, event.path))
                elif event.outcome == "ok":
                    moved_while_open[event.store, event.source] = event.path
            elif event.op == "delete":
                if event.outcome == "ok" or (event.outcome == "missing" and copy.writes):
                    copy.deleted = min(copy.deleted, event.time)
                if event.outcome == "ok" and file and event.bytes != file.facts[0]:
                    short.add((event.store, event.path))
            elif event.outcome in ("ok", "partial"):
                logged.add((event.store, event.path))
                copy.writes += 1
                if file and (event.bytes, event.adler32) == file.facts:
                    copy.written = min(copy.written, event.time)
        for damage in self.damage:
            self._copy(damage.store, damage.path).damaged = damage.time
        for found in on_disk:
            self._copy(found.store, found.path).on_disk = found
        for key, copy in self.copies.items():
            if key not in logged and key not in short and (file := self.files.get(file_of(copy.path))):
                self._allow_for_a_kill(copy, file)

    def _follow_move(self, event, copy):
        """The new name has the file's bytes if the old one had. Returns whether their write had ended."""
        source = self._copy(event.store, event.source)
        copy.moved_from = source.path
        if ended := source.writes and source.deleted == NEVER:
            source.deleted = event.time
            copy.writes += 1
            if source.written < NEVER:
                copy.written = min(copy.written, event.time)
        return ended

    def _allow_for_a_kill(self, copy, file):
        """A store that is killed between a write and its log line leaves a file that the log does not show."""
        if (found := copy.on_disk) and copy.damaged == NEVER:
            copy.written = found.modified if (found.bytes, found.adler32) == file.facts else NEVER
        elif min(copy.deleted, copy.damaged) < NEVER:
            copy.written = -NEVER

    def _follow_files(self):
        heard = [(call, file) for call, _, file, _, _ in self.listings()]
        heard += [(call, self.files[call.about["file"]]) for call in self.finished_uploads()]
        for call, file in heard:
            file.verified = min(file.verified, call.answered)

    def finished_uploads(self):
        return [call for call in self.calls["finish"] if call.done and call.answer[0]["state"] == "available"]

    def _link(self, parent, child):
        return self.parents[child].setdefault(parent, self.children[parent].setdefault(child, Link()))

    def _follow_links(self):
        for call in self.calls["upload"]:
            link = self._link(call.about["did"], call.about["file"])
            if call.done and not call.answer[0]["error"]:
                link.since = min(link.since, call.answered)
        late = set()  # A failed try of these attachments may land after their detachment.
        for call in self.calls["attach"]:
            for child in call.about["children"]:
                self._link(call.about["did"], child).since = call.answered if call.done else NEVER
            if not call.done and (call.failed_tries or not call.status):
                late.add(call.about["did"])
        for call in self.calls["detach"]:
            for child in call.about["children"]:
                link = self._link(call.about["did"], child)
                link.until = call.sent
                link.gone = call.answered if call.done and call.about["did"] not in late else NEVER
        for did, call in self.erasures.items():
            for link in self.children[did].values() if not self.surely_undone(did) else []:
                link.until = min(link.until, call.sent)

    def _follow_lapses(self):
        """To take the giver's right within the window is an undo, whose rules come back at no stated time."""
        for call in self.calls["take right"]:
            erase = self.erasures[call.about["did"]]
            in_time = call.answered < self.soonest(erase.sent, ERASURE_WINDOW)
            self.undone[call.about["did"]] = replace(call, answered=NEVER, answer={"cancelled": in_time})

    def surely_undone(self, did):
        erase, undo = self.erasures[did], self.undone.get(did)
        return bool(erase.done and undo and undo.done and undo.answer["cancelled"])

    def _follow_rules(self):
        for call in self.calls["add rule"]:
            rule = Rule(
                call.about["rule"], *(call.about[k] for k in ("did", "stores", "copies", "account", "lifetime"))
            )
            self.rules[rule.id] = rule
            self.rules_on[rule.did].append(rule)
            if call.done and not call.answer[0]["error"]:
                rule.accepted = call.answered
            elif call.done and not call.failed_tries:
                rule.gone = -NEVER
            if rule.lifetime:
                rule.until = self.soonest(call.sent, rule.lifetime)
        for call in self.calls["extend"]:
            rule, extended = self.rules[call.about["rule"]], self.soonest(call.sent, call.about["lifetime"])
            rule.until = extended if call.done else min(rule.until, extended)
        self._follow_dates()
        for call in self.calls["remove rule"]:
            rule = self.rules[call.about["rule"]]
            rule.until = min(rule.until, call.sent)
            rule.gone = call.answered if call.done else NEVER
        for did, call in self.erasures.items():
            for rule in self.rules_on[did]:
                if rule.account == call.about.get("owner", call.about["account"]):
                    rule.until = min(rule.until, call.sent)

    def _follow_dates(self):
        """An owner's "delete after" is an erasure that is asked for as the rule ends, unless it was removed in time."""
        removals = {call.about["rule"]: call for call in self.calls["remove rule"]}
        for call in (call for call in self.calls["add rule"] if call.about.get("erases")):
            rule, removal = self.rules[call.about["rule"]], removals.get(call.about["rule"])
            if not (removal and removal.done and removal.answered < rule.until):
                status = call.status if rule.accepted < NEVER and not removal else 0
                self.erasures[rule.did] = replace(call, sent=rule.until, status=status)
