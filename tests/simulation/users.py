"""What users and operators do, through the API. Each public method is a step, which does nothing if it cannot."""

import asyncio
import logging
import math
import time
import zlib
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlencode

from kestrel.standin.faults import get_fault
from tests.simulation.loop import OUTSIDE
from tests.simulation.orders import Rule
from tests.simulation.terms import DISKS, GRACE, TAPES

log = logging.getLogger(__name__)


def _members(did):
    return {"dids": [{"scope": "t", "name": did.name}]}


class Users:
    def __init__(self, cluster, orders, judge, luck):
        self.cluster, self.orders, self.judge, self.luck = cluster, orders, judge, luck
        self.pick = luck.choice
        self.datasets, self.containers, self.under_way = [], [], []
        self._draining, self._heirs, self._dumps, self._last = [], [], [], None

    async def _call(self, method, path, body=None):
        self.orders.catch_up()
        answer = await self.cluster.call(method, path, body)
        log.info("%s %s %.300s -> %.400s", method, path, body, answer)
        if answer.status >= 500:
            self.cluster.crashes.append(f"{method} {path} got {answer}")
        self.orders.catch_up()
        return answer

    def _dataset(self):
        return self.pick([one for one in self.datasets if not one.doomed][-4:])

    def _file(self):
        return self.pick([file for file in self.orders.files if file.erased_at < math.inf] or self.orders.files)

    def _subject(self, *others):
        """Often that of the last rule or erasure, so that these meet."""
        again = [self._last] * 3 if self._last in (*self.datasets, *self.orders.files) and not self._last.doomed else []
        self._last = self.pick([*again, *[self._dataset()] * 3, *self.orders.files[-1:], *others])
        return self._last

    def _standing(self):
        return self.pick([rule for rule in self.orders.rules if rule.stands])

    async def dataset(self):
        self.datasets.append(did := self.orders.add(f"d{len(self.datasets)}"))
        await self._call("POST", f"/dids/t/{did.name}", {"type": "DATASET"})

    async def container(self):
        child = self._dataset()
        if len(self.containers) < 2:
            self.containers.append(did := self.orders.add(f"k{len(self.containers)}"))
            await self._call("POST", f"/dids/t/{did.name}", {"type": "CONTAINER"})
        await self._attach(container := self.pick(self.containers), child)
        if self.luck.random() < 0.5:
            await self._state_rule(container)

    async def attach(self):
        await self._attach(self._dataset(), self._file())

    async def _attach(self, parent, child):
        if (
            parent not in child.parents
            and (await self._call("POST", f"/dids/t/{parent.name}/dids", _members(child))).ok
        ):
            child.parents.append(parent)
            if child.data:
                self.orders.note_lapse(child)

    async def detach(self):
        child = self.pick(self.orders.files + self.datasets)
        self.orders.catch_up()
        child.parents.remove(parent := self.pick(child.parents))
        self.orders.forget_copies(lambda rule, file: child in (file, *file.parents))
        self.orders.catch_up()
        await self._call("DELETE", f"/dids/t/{parent.name}/dids", _members(child))

    async def upload(self):
        """The bytes are written and claimed while the story goes on."""
        dataset, store = self._dataset(), self._store()
        for _ in range(self.pick((1, 1, 2, 3))):
            await self._upload(self._new_file(), store, dataset)

    def _new_file(self):
        return self.orders.add(f"f{len(self.orders.dids)}", self.luck.randbytes(self.luck.randint(20, 2000)))

    def _store(self):
        sick = tuple(name for name, spec in self.cluster.stores.items() if get_fault(spec.state) != "ok")
        return self.pick(DISKS * 2 + TAPES + sick * 6)

    async def upload_again(self):
        file = self._file()
        await self._upload(file, self.pick([self._store(), *sorted(self.judge.holders(file.name))]), None)

    async def write_early(self):
        """As `rucio upload --no-register` does, and then registers it, perhaps with a wrong checksum."""
        store = self.pick([one for one in DISKS if one not in self.cluster.unsynced])
        file = self._new_file()
        found = await self._call("GET", f"/rses/{store}/lfns2pfns?lfn=t:{file.name}&operation=write&scheme=https")
        if not found.ok:
            return
        signing = urlencode({"rse": store, "op": "write", "url": found.body[f"t:{file.name}"]})
        if not (signed := await self._call("GET", f"/credentials/signurl?{signing}")).ok:
            return
        await self.cluster.send("PUT", signed.body, file.data)
        file.written = bool(self.judge.holders(file.name))
        for data in self.pick(([file.data], [file.data[::-1]], [file.data[::-1], file.data])):
            facts = {"scope": "t", "name": file.name, "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
            await self._call("POST", "/replicas", {"rse": store, "files": [facts]})
        self.judge.seen["early write"] += 1

    async def _upload(self, file, store, dataset):
        facts = {"did": f"t:{file.name}", "bytes": len(file.data), "adler32": f"{zlib.adler32(file.data):08x}"}
        wish = {"store": store, "dataset": dataset and f"t:{dataset.name}", "files": [facts]}
        answer = await self._call("POST", "/v1/uploads", wish)
        if answer.ok and not answer.body[0]["error"] and not (answer.body[0]["url"] or answer.body[0]["pending"]):
            self.orders.note_lapse(file)
        if dataset:
            file.parents.append(dataset)
        if answer.ok and answer.body[0]["url"]:
            sent = self.pick([file.data] * 12 + [file.data[:10], file.data[::-1], None])
            self.under_way.append(OUTSIDE.start(self._write(file, answer.body[0], sent)))

    async def _write(self, file, ticket, sent):
        if sent is None:  # The job has died.
            return
        status, _ = await self.cluster.send("PUT", ticket["url"], sent)
        for _ in range(60):
            finishing = {"attempts": [ticket["attempt"]], "written": 200 <= status < 300}
            answer = await self.cluster.call("POST", "/v1/uploads/finish", finishing)
            if not answer.ok or (state := answer.body[0]["state"]) != "pending":
                log.info("The upload of %s ends with %s", file.name, answer)
                if answer.ok and state == "available":
                    self.judge.note_confirmation(file)
                return
            await asyncio.sleep(1)

    def _terms(self):
        disks, tapes = self.pick(((1, 0), (1, 0), (2, 0), (3, 0), (0, 1), (0, 2), (0, 3), (1, 1), (1, 1), (2, 1)))
        stores = self.luck.sample(DISKS, disks) + self.luck.sample(TAPES, tapes)
        return {"where": "|".join(stores), "copies": self.luck.randint(1, min(2, len(stores)))}

    async def rule(self):
        await self._state_rule(self._subject(*self.containers))

    async def _state_rule(self, did):
        terms, lifetime, id_ = self._terms(), self.pick((None, None, None, 30)), self.luck.randbytes(16).hex()
        rule = Rule(id_, did, set(terms["where"].split("|")), terms["copies"], time.time() + (lifetime or math.inf))
        wish = terms | {"id": id_, "did": f"t:{did.name}", "lifetime": lifetime and f"{lifetime}s"}
        answer = await self._call("POST", "/v1/rules", {"rules": [wish | {"grouping": self.pick(("DATASET", "NONE"))}]})
        if answer.ok and not answer.body[0]["error"]:
            self.orders.rules.append(rule)

    async def move_rule(self):
        rule, terms = self._standing(), self._terms()
        before, drained = (rule.stores, rule.copies), set(self.orders.heirs)
        rule.move(set(terms["where"].split("|")), terms["copies"], drained)
        if not (answer := await self._call("PUT", f"/v1/rules/{rule.id}", terms)).ok:
            rule.move(*before, drained)
            rule.ends_at = 0 if answer.repeated else rule.ends_at

    async def remove_rule(self):
        self.orders.catch_up()
        (rule := self._standing()).ends_at = 0
        await self._call("DELETE", f"/rules/{rule.id}")

    async def erase(self):
        did = self._subject(*self.orders.files[:1])
        self.orders.catch_up()
        did.erased_at = min(did.erased_at, time.time())
        for rule in self.orders.rules:
            rule.dormant |= rule.did is did
        await self._call("POST", f"/v1/erasures/t/{did.name}?id={self.luck.randbytes(16).hex()}")

    async def undo(self):
        did = self.pick(sorted((one for one in self.orders.dids.values() if one.erased_at < math.inf), key=_order)[-2:])
        answer = await self._call("DELETE", f"/v1/erasures/t/{did.name}")
        if answer.ok and answer.body["cancelled"]:
            self.orders.note_undo(did, str(answer.body["restored_rules"]))
            self.judge.seen["erasure undone"] += 1

    async def drain(self):
        in_use = [store for rule in self.orders.rules if rule.met for store in sorted(rule.stores)] * 3 + [*DISKS]
        store = self.pick(in_use if len(self._draining) < 3 else self._draining)
        alike = self.pick((TAPES if store in TAPES else DISKS, DISKS + TAPES))
        others = [one for one in alike if one != store]
        heirs = self.luck.sample(others, self.luck.randint(1, len(others)))
        if self.luck.random() < 0.5:  # Two rules' copies are then bound for one store.
            heirs = [one for one in others if one in self._heirs] or heirs
        self._heirs = heirs
        self.orders.heirs.setdefault(store, set()).update(heirs)
        wish = {"to": "|".join(heirs), "move_rules": self.pick((True, True, True, False))}
        if (await self._call("PUT", f"/v1/stores/{store}/drain", wish)).ok and store not in self._draining:
            self._draining.append(store)

    async def cancel_drain(self):
        self._draining.remove(store := self.pick(self._draining))
        await self._call("DELETE", f"/v1/stores/{store}/drain")

    async def rebalance(self):
        await self._call("PUT", f"/v1/stores/{self.pick(DISKS)}/rebalance", {"bytes": 20})

    async def dump(self):
        """Of now, or an old one under its own date or today's. It may be cut short."""
        store = self.pick(DISKS[:1] * 6 + DISKS + TAPES)
        self._dumps.append((store, self._paths(store), time.time()))
        store, paths, taken_at = self.pick(self._dumps[-1:] * 3 + self._dumps[-4:])
        paths = paths[: self.pick((None, None, None, len(paths) // 2))]
        await self._submit(store, paths, self.pick([taken_at] * 4 + [time.time()]))

    async def audit(self):
        """All that the clean-up of a store's dark files takes, while the story goes on."""

        async def dumps(store):
            for _ in range(3):
                await self._submit(store, self._paths(store), time.time())
                await asyncio.sleep(GRACE + 3)

        self.under_way.append(OUTSIDE.start(dumps(DISKS[0])))

    def _paths(self, store):
        root = Path(self.cluster.stores[store].root)
        return sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())

    async def _submit(self, store, paths, taken_at):
        text, when = "".join(f"{path}\n" for path in paths), datetime.fromtimestamp(taken_at, UTC).isoformat()
        if (begun := await self._call("POST", "/v1/dumps", {"store": store, "taken_at": when})).ok:
            await self._call("PUT", f"/v1/dumps/{begun.body['id']}/parts/0", text.encode())
            await self._call("POST", f"/v1/dumps/{begun.body['id']}/finish", {"parts": 1})
        dark = await self.cluster.call("GET", f"/v1/audit/{store}/dark?state=held")
        if dark.lines:
            await self._call("POST", f"/v1/audit/{store}/approve", {"files": len(dark.lines)})

    async def report(self):
        """A reader's suspicion, right or wrong."""
        file = self.pick(self.orders.files)
        await self.suspect(file.name, self.pick([copy.store for copy in self.judge.copies[file.name].values()]))

    async def suspect(self, name, store):
        answer = await self._call("POST", "/v1/suspects", {"replicas": [{"did": f"t:{name}", "store": store}]})
        if answer.ok and not answer.body[0]["error"]:
            self.judge.note_report(name, store)


def _order(did):
    return did.erased_at
