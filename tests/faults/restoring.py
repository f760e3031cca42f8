"""The end of a wide run: a restore to a moment amid the faults, by the steps of docs/backup.md, and its check.

It comes after the census, since a restore rightly takes back acknowledged writes.
"""

import asyncio
import csv
import itertools
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from configparser import ConfigParser
from datetime import UTC, datetime

from kestrel.client.private_files import write_private
from tests.faults.census import each
from tests.faults.history import SKEW_LINGERS, file_of
from tests.faults.record import NEVER, Call
from tests.faults.user import ACCOUNTS, SCOPE

DELETING_SECONDS = 30  # For which the restored catalogue may do its worst.
_TO_MAKE_AGAIN = {  # All that the stories change of a store.
    ("downtimes", "[]"): ["downtime", "--cancel"],
    ("draining", "true"): ["drain"],
    ("draining", "false"): ["drain", "--cancel"],
}


class Operator:
    def __init__(self, prefixes, home, nodes, recorder):
        """`nodes` are each cell's catalogue machines. A host's prefix runs a command there."""
        self._home, self._prefixes = home, [prefixes[hosts[0]] for hosts in nodes]
        self._folders = [home.machine(hosts[0]).root for hosts in nodes]
        self._recorder, self._numbers = recorder, itertools.count()

    def restore(self, backup, moment, stores, patience):
        """Returns whether deletion goes on again. That must be safe even if some files could not be recovered."""
        to = datetime.fromtimestamp(moment, UTC).isoformat()

        def restore(cell):
            return self._run(["restore", backup, "--to", to, "--yes", "--dir", self._folders[cell]], 0, cell)

        with ThreadPoolExecutor() as threads:
            others = list(threads.map(restore, range(1, len(self._folders))))
        if not (all(call.done for call in others) and (restored := restore(0)).done):
            return False
        self._share_roots_password()
        return self._go_on(restored, stores, patience)

    def restore_cell(self, backup, cell, stores, patience):
        """Once it has servers again. Until they all answer, the command refuses."""
        words = ["restore", backup, "--cell", cell, "--yes", "--dir", self._folders[cell]]
        if (restored := self._run(words, patience, cell)).done:
            if not cell:
                self._give_access_back(patience)
            self._go_on(restored, stores, patience)

    def _share_roots_password(self):
        new, own = ConfigParser(interpolation=None), ConfigParser(interpolation=None)
        new.read_string(subprocess.check_output([*self._prefixes[0], "cat", self._folders[0] / "rucio.cfg"], text=True))
        own.read_string(text := self._home.client_config.read_text())
        write_private(self._home.client_config, text.replace(own["client"]["password"], new["client"]["password"]))

    def _give_access_back(self, patience):
        self._share_roots_password()
        for account in ACCOUNTS:
            self._run(["account", "suspend", account, "--undo"], patience)

    def _go_on(self, restored, stores, patience):
        for store, changes in self._lost_changes(restored.answer, restored.about["cell"]).items():
            for key, value in changes.items():
                if words := _TO_MAKE_AGAIN.get((key, json.dumps(value))):
                    self._run(["store", words[0], store, *words[1:]], patience)
        for store in stores:
            self._run(["audit", "collect", store], patience)
        self._run(["recover", "--dir", self._folders[0]], 0)  # It waits for the old catalogue's tokens.
        return self._run(["deletion", "resume"], patience).done

    def _lost_changes(self, said, cell):
        """Those to stores, from the list that the restore names."""
        sent, lists = time.time(), re.findall(r"(\S+/lost-\w+\.csv)", said)[:1]
        texts = (subprocess.check_output([*self._prefixes[cell], "cat", path], text=True) for path in lists)
        rows = (row for text in texts for row in csv.DictReader(text.splitlines()))
        changes = {row["name"]: json.loads(row["detail"]) for row in rows if row["kind"] == "store change"}
        return self._note("lost changes", {}, sent, 200, changes).answer

    def _run(self, arguments, patience, cell=0):
        """It is repeated until it succeeds."""
        arguments, sent = [str(each) for each in arguments], time.time()
        command = [*self._prefixes[cell], sys.executable, "-m", "kestrel", *arguments]
        environment = os.environ | {"KESTREL_DIR": str(self._home.root)}
        while (ran := subprocess.run(command, env=environment, capture_output=True, text=True)).returncode:
            if time.time() > sent + patience:
                break
            self._note("repeated command", {"words": arguments}, sent, 400, ran.stdout + ran.stderr)
            time.sleep(3)
        outcome = 400 if ran.returncode else 200
        return self._note("command", {"words": arguments, "cell": cell}, sent, outcome, ran.stdout + ran.stderr)

    def _note(self, op, about, sent, outcome, answer):
        id_ = f"{self._recorder.name}-{next(self._numbers)}"
        return self._recorder.write(Call(id_, op, about, sent, time.time(), outcome, answer))


def _listed_in_the_census(calls):
    looks = (call for call in calls if call.op == "look up" and call.about.get("final") and call.done)
    return {row["name"] for call in looks for row in call.answer if row["rses"]}


async def take_census(user, lines, patience):
    async def look_up(name):
        body = {"dids": [{"scope": SCOPE, "name": name}]}
        await user.session.call("restored", "POST", "/replicas/list", body, file=name)
        await user.session.call("restored states", "POST", "/replicas/list", body | {"all_states": True}, file=name)

    await asyncio.sleep(min(DELETING_SECONDS, patience))
    await user.session.call("restored stores", "GET", "/v1/stores")
    await each(look_up, _listed_in_the_census(line for line in lines if isinstance(line, Call)))
    await user.session.call("check", "POST", "/v1/check")


def _misses_only_destroyed_files(h, call):
    """`kestrel recover` rightly fails for a sole copy that a story has removed, and names each file on a line."""
    held = {file_of(copy.path) for copy in h.copies.values() if copy.on_disk}
    names = re.findall(rf"^  (?:{SCOPE}:)?(\S+)", call.answer or "", re.MULTILINE)
    return names and all(name.startswith("sole-") and name not in held for name in names)


def _why_unlisted(call, closed, sound):
    """`call` asked for its replicas in all states, and `closed` has the stores that readers are kept from."""
    if not (call and call.done and call.answer):
        return "The catalogue does not know it" if call and call.status in (200, 404) else "No look-up was answered"
    states = call.answer[0]["states"]
    reasons = [
        f"{store} has no replica of it"
        if store not in states
        else f"{store} is closed to readers ({closed[store]})"
        if store in closed
        else f"Its replica at {store} is {states[store]}, or has another path"
        for store in sorted({store for store, _ in sound})
    ]
    return ". ".join(reasons)


def _may_yet_be_erased(h, name):
    return name in h.postponed and any(did in h.erasures and not h.surely_undone(did) for did in h.parents[name])


def a_restore_loses_no_file(h):
    """Of those that were listed just before it, but for any whose erasure was still to come."""
    for call in h.calls["command"]:
        failed = not (call.done or _misses_only_destroyed_files(h, call))
        yield "Restoring works as the manual says", failed and f"{call}"
    for store, changes in (pair for call in h.calls["lost changes"] for pair in call.answer.items()):
        # The operator ends a downtime that has come back only so that it hides no other breach.
        wrong = changes.keys() != {"draining"}
        yield "Restoring keeps the present downtimes, and loses only drains", wrong and f"{store} lacks {changes}"
    words = {word for call in h.calls["command"] if call.done for word in call.about["words"]}
    if "resume" not in words or "--cell" in words:  # The census then comes afterwards, and all checks judge it.
        return
    sound, answers = defaultdict(set), {call.about["file"]: call for call in h.calls["restored"]}
    in_all_states = {call.about["file"]: call for call in h.calls["restored states"]}
    stores = (row for call in h.calls["restored stores"] if call.done for row in call.answer)
    closed = {row["name"]: row["state"] for row in stores if row["state"] in ("downtime", "off")}
    for kept in h.kept:
        if (file := h.files.get(file_of(kept.path))) and (kept.bytes, kept.adler32) == file.facts:
            sound[file.name].add((kept.store, kept.path))
    for name in _listed_in_the_census(h.calls["look up"]):
        if _may_yet_be_erased(h, name):
            continue
        yield "Restoring leaves each file's bytes", not sound[name] and f"{h.files[name]}"
        rows = call.answer if (call := answers.get(name)) and call.done else []
        listed = {(store, path) for row in rows for store, paths in row["rses"].items() for path in paths}
        hidden = sound[name] and not listed & sound[name]
        why = hidden and _why_unlisted(in_all_states.get(name), closed, sound[name])
        yield "Restoring and recovering list each file", why and f"{why}: {call}, though it is at {sound[name]}"


def _surely_restored(h):
    """Until when all writes are. A clock that was ahead may have dated earlier ones after the restored moment."""
    words = h.restore.about["words"]
    moment = datetime.fromisoformat(words[words.index("--to") + 1]).timestamp()
    return min([moment, *(f.began for f in h.skews if moment <= f.began + f.seconds + SKEW_LINGERS + f.detail)])


def a_restore_deletes_nothing_that_is_needed(h):
    """P4, for the rules and attachments that it keeps. A copy that is made again afterwards excuses nothing."""
    good = defaultdict(set)
    for file in h.files.values():
        good[file.name] = {(c.store, c.path) for c in file.copies if c.written < NEVER == min(c.deleted, c.damaged)}
    listed = _listed_in_the_census(h.calls["look up"])
    for event in h.after_restore:
        name, place = file_of(event.path), (event.store, event.path)
        if event.outcome != "ok" or name not in listed or _may_yet_be_erased(h, name):
            continue
        if event.op == "move":
            if (event.store, event.source) in good[name]:
                good[name] ^= {(event.store, event.source), place}
        elif event.op != "delete":
            if (event.bytes, event.adler32) == h.files[name].facts:
                good[name].add(place)
        elif place in good[name]:
            good[name].remove(place)
            left = {store for store, _ in good[name]}
            broken = [
                rule
                for did, since, until in h.above(name)
                for rule in h.rules_on[did]
                if max(since, rule.accepted) < _surely_restored(h) - h.slack and min(until, rule.until) == NEVER
                if event.store in set(rule.stores) - left and len(left & set(rule.stores)) < rule.copies
            ]
            yield "Restoring deletes no last or locked copy", (broken or not left) and f"{event} left {left}: {broken}"
