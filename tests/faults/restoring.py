"""The end of a wide run: a restore to a moment amid the faults, by the steps of docs/backup.md, and its check.

It comes after the census, since a restore rightly takes back acknowledged writes.
"""

import asyncio
import itertools
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from datetime import UTC, datetime

from tests.faults.census import each
from tests.faults.history import file_of
from tests.faults.record import Call
from tests.faults.user import SCOPE

DELETING_SECONDS = 30  # For which the restored catalogue may do its worst.


class Operator:
    def __init__(self, prefix, home, host, recorder):
        """`prefix` runs a command on that catalogue machine."""
        self._prefix, self._home, self._folder = prefix, home, home.machine(host).root
        self._recorder, self._numbers = recorder, itertools.count()

    def restore(self, backup, moment, stores, patience):
        """Returns whether deletion goes on again. That must be safe even if some files could not be recovered."""
        to = datetime.fromtimestamp(moment, UTC).isoformat()
        if not self._run(["restore", backup, "--to", to, "--yes", "--dir", self._folder], 0):
            return False
        for store in stores:
            self._run(["audit", "collect", store], patience)
        self._run(["recover", "--dir", self._folder], 0)  # It waits for the old catalogue's tokens.
        return self._run(["deletion", "resume"], patience)

    def _run(self, arguments, patience):
        """It is repeated until it succeeds. Only its last outcome is recorded."""
        arguments, sent = [str(each) for each in arguments], time.time()
        command = [*self._prefix, sys.executable, "-m", "kestrel", *arguments]
        environment = os.environ | {"KESTREL_DIR": str(self._home.root)}
        while (ran := subprocess.run(command, env=environment, capture_output=True, text=True)).returncode:
            if time.time() > sent + patience:
                break
            time.sleep(3)
        id_, outcome = f"{self._recorder.name}-{next(self._numbers)}", 400 if ran.returncode else 200
        said = ran.stdout + ran.stderr
        return self._recorder.write(Call(id_, "command", {"words": arguments}, sent, time.time(), outcome, said)).done


def _listed_in_the_census(calls):
    looks = (call for call in calls if call.op == "look up" and call.about.get("final") and call.done)
    return {row["name"] for call in looks for row in call.answer if row["rses"]}


async def take_census(user, lines, patience):
    async def look_up(name):
        body = {"dids": [{"scope": SCOPE, "name": name}]}
        await user.session.call("restored", "POST", "/replicas/list", body, file=name)

    await asyncio.sleep(min(DELETING_SECONDS, patience))
    await each(look_up, _listed_in_the_census(line for line in lines if isinstance(line, Call)))
    await user.session.call("check", "POST", "/v1/check")


def _misses_only_destroyed_files(h, call):
    """`kestrel recover` rightly fails for a sole copy that a story has removed, and names each file on a line."""
    held = {file_of(copy.path) for copy in h.copies.values() if copy.on_disk}
    names = re.findall(rf"^  (?:{SCOPE}:)?(\S+)", call.answer or "", re.MULTILINE)
    return names and all(name.startswith("sole-") and name not in held for name in names)


def a_restore_loses_no_file(h):
    """Of those that were listed just before it, but for any whose erasure was still to come."""
    for call in h.calls["command"]:
        failed = not (call.done or _misses_only_destroyed_files(h, call))
        yield "Restoring works as the manual says", failed and f"{call}"
    if not any(call.done and "resume" in call.about["words"] for call in h.calls["command"]):
        return
    sound, answers = defaultdict(set), {call.about["file"]: call for call in h.calls["restored"]}
    for kept in h.kept:
        if (file := h.files.get(file_of(kept.path))) and (kept.bytes, kept.adler32) == file.facts:
            sound[file.name].add((kept.store, kept.path))
    for name in _listed_in_the_census(h.calls["look up"]):
        if name in h.postponed and any(did in h.erasures and not h.surely_undone(did) for did in h.parents[name]):
            continue
        yield "Restoring leaves each file's bytes", not sound[name] and f"{h.files[name]}"
        rows = call.answer if (call := answers.get(name)) and call.done else []
        listed = {(store, path) for row in rows for store, paths in row["rses"].items() for path in paths}
        hidden = sound[name] and not listed & sound[name]
        yield "Restoring and recovering list each file", hidden and f"{call}, though it is at {sound[name]}"
