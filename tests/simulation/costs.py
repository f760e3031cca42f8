"""Counts what a copy and a deletion cost the daemons: `python -m tests.simulation.costs [--functions]`.

Nothing here goes by the real time, so the counts are the same in each run. Calls are those of Python functions, and
each resumption of a coroutine or generator is one too. In the mix one takes about 0.7 µs.
"""

import asyncio
import sys
import tempfile
import zlib
from collections import Counter, defaultdict
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from tests.simulation.runs import Runs

NAME = "costs"  # As a seed's only theme.
FILES, DATASETS = 300, 6
_DESTINATIONS = "BCD"
_NOT_OURS = ("/tests/", "/asyncio/base_events.py", "/asyncio/events.py", "/hmac.py")  # The real loop is native.
_INLINED = ("<listcomp>", "<setcomp>", "<dictcomp>")  # Since Python 3.12.


class Costs:
    """A story with no faults. Its first round prepares the statements, and is not counted."""

    def __init__(self, cluster):
        self.cluster, self.seen, self._changes = cluster, {}, Counter()
        cluster.watchers.append(lambda store, op, paths: self._changes.update([(store, op)]))

    async def play(self, _):
        from kestrel.runner import pace

        pace.BUSY_CLUSTER = -2.0, -1.0  # The pauses are those of a busy one.
        await self.cluster.open()
        await asyncio.gather(*map(self._upload, range(DATASETS)))
        await asyncio.sleep(45)  # The uploads' own times are over, and their clients' paths have been swept.
        for size in "first", "small", "large":
            if size == "large":
                await self._call("POST", "/v1/apply", {"grid": '[settings]\n"verify.read_directly" = "1B"'})
                await asyncio.sleep(2)
            with self._counting(f"{size} copy", "mover-0"), self._counting(f"{size} lock", "evaluator-0"):
                rules = await asyncio.gather(*map(self._add_rule, range(DATASETS)))
                await self._until("available", 2 * FILES)
            with self._counting(f"{size} deletion", "reaper-0"):
                await asyncio.gather(*(self._call("DELETE", f"/rules/{rule}") for rule in rules))
                await self._until("available", FILES)
        return {"breaches": self.cluster.crashes, "seen": self.seen}

    async def _call(self, *call):
        answer = await self.cluster.call(*call)
        assert answer.ok, answer
        return answer.lines[0] if answer.lines else None

    async def _upload(self, dataset):
        await self._call("POST", f"/dids/t/d{dataset}", {"type": "DATASET"})
        await self._call("POST", "/v1/rules", {"rules": [{"did": f"t:d{dataset}", "where": "A", "copies": 1}]})
        data = {f"t:f{number}": b"physics %d" % number for number in range(dataset, FILES, DATASETS)}
        files = [{"did": did, "bytes": len(one), "adler32": f"{zlib.adler32(one):08x}"} for did, one in data.items()]
        wish = {"store": "A", "dataset": f"t:d{dataset}", "files": files}
        tickets = await self._call("POST", "/v1/uploads", wish)
        for ticket in tickets:
            await self.cluster.send("PUT", ticket["url"], data[ticket["did"]])
        await self._call("POST", "/v1/uploads/finish", {"attempts": [one["attempt"] for one in tickets]})

    async def _add_rule(self, dataset):
        wish = {"did": f"t:d{dataset}", "where": _DESTINATIONS[dataset % len(_DESTINATIONS)], "copies": 1}
        return (await self._call("POST", "/v1/rules", {"rules": [wish]}))[0]["id"]

    async def _until(self, state, replicas):
        from kestrel.catalogue.db.database import Database
        from tests.simulation import postgres

        db, query = Database(postgres.url("cell0")), "SELECT state::text, count(*) FROM replicas GROUP BY 1"
        async with asyncio.timeout(120):
            while dict(map(tuple, await db.peek(lambda tx: tx.rows(query)))) != {state: replicas}:
                await asyncio.sleep(0.2)
        db.close()

    @contextmanager
    def _counting(self, what, process):
        import asyncpg

        from kestrel.net.client import _Connection
        from tests.simulation.loop import PROCESS

        calls, totals, outer = Counter(), Counter(), sys.getprofile()

        def note(frame, event, argument):
            if event == "call" and PROCESS.get().name == process:
                calls[frame.f_code] += 1
            elif outer:
                outer(frame, event, argument)

        def counted(kind, name, as_what):
            def call(*arguments, **options):
                totals[as_what] += PROCESS.get().name == process
                return original(*arguments, **options)

            original = getattr(kind, name)
            return patch.object(kind, name, call)

        with (
            counted(asyncpg.Connection, "fetch", "statements"),
            counted(asyncpg.Connection, "execute", "statements"),
            counted(_Connection, "begin", "requests"),
        ):
            sys.setprofile(note)
            yield
            sys.setprofile(outer)
        functions = Counter()
        for code, times in calls.items():
            if code.co_name not in _INLINED and not any(part in code.co_filename for part in _NOT_OURS):
                functions[f"{Path(code.co_filename).stem}.{code.co_qualname}"] += times / FILES
        each = {name: total / FILES for name, total in totals.items()}
        self.seen[what] = defaultdict(float, each) | {"calls": functions.total(), "functions": functions}


def count(runs):
    """By kind of work, what it takes for each file."""
    outcome, _ = runs.play(1, 1, 0, [NAME], NAME)
    assert not outcome.breaches, outcome.breaches
    return {what: costs for what, costs in outcome.seen.items() if not what.startswith("first")}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kestrel-sim-") as folder:
        Path(folder).chmod(0o755)  # PostgreSQL may run as another user.
        for what, costs in count(Runs(Path(folder))).items():
            functions = Counter(costs.pop("functions"))
            print(f"{what:16}", ", ".join(f"{number:.2f} {name}" for name, number in costs.items()))
            if "--functions" in sys.argv:
                print("; ".join(f"{name} {times:.1f}" for name, times in functions.most_common() if times >= 0.9))
