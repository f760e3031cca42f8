"""With --endings: users whose rules and data end, and sites that send stale dumps. They judge nothing."""

import random
import time
from contextlib import suppress
from datetime import UTC, datetime
from uuid import uuid4

from tests.outside.record import Refused
from tests.outside.users import STORES, Users

WINDOW = GRACE = 10  # Seconds, of an erasure and of a dump.
SETTINGS = {"erasure.window": f"{WINDOW}s", "audit.grace": f"{GRACE}s"}
HOME, LOSER = "B", "P3"  # The first never loses power, and the second is always a stand-in.


class Endings(Users):
    """Nobody reads these users' files, so only a dump can show that a replica is lost."""

    def __init__(self, users, stores, stopping):
        super().__init__(users.call, stopping)
        self.rules, self._stores = users.rules, stores
        self._doomed, self._dark, self._lost = set(), set(), set()
        self._stories = [self._expire, self._move, self._lose, self._erase, self._undo, self._claim, self._share]
        self._stories.append(self._rot)

    def produce(self):
        self._stories.append(story := self._stories.pop(0))
        name = self._create()
        rule = self._add_rule(name, [HOME])
        files = self._upload(name, HOME)
        self.call("close", "PUT", f"/dids/ann/{name}/status", {"open": False}, dataset=name)
        story(name, files, rule)

    def _expire(self, name, _, rule):
        brief = self._add_rule(name, [LOSER], lifetime=random.randint(1, 15))
        self.call("remove rule", "DELETE", f"/rules/{rule}", rule=rule)
        while self.progress([brief]) and not self._stopping.wait(0.5):
            pass

    def _move(self, _name, _files, rule):
        self._await([rule], 30)
        self.call("move", "PUT", f"/v1/rules/{rule}", {"where": "FAR"}, rule=rule, stores=["FAR"])
        self._await([rule], 30)

    def _lose(self, name, files, rule):
        if self._await([rule, self._add_rule(name, [LOSER])], 30):
            self._stores.lose(LOSER, files[0])
            self._lost.add(files[0])

    def _rot(self, name, files, rule):
        """The rotten copy is to be the witness for the deletion of the good one."""
        if self._await([rule, self._add_rule(name, [LOSER])], 30):
            self._stores.rot(LOSER, files[0])
            self.call("remove rule", "DELETE", f"/rules/{rule}", rule=rule)

    def _erase(self, name, files, _):
        self.call("erase", "POST", f"/v1/erasures/ann/{name}?id={uuid4()}", dataset=name, window=WINDOW)
        self._doomed.update(files)

    def _undo(self, name, files, rule):
        self._await(rules := [rule, self._add_rule(name, [LOSER])], 5)
        self._erase(name, files, rule)
        time.sleep(random.uniform(0, 1.5 * WINDOW))
        if self.call("undo", "DELETE", f"/v1/erasures/ann/{name}", dataset=name)["cancelled"]:
            self._doomed.difference_update(files)
            self._await(rules, 5)

    def _claim(self, name, _, rule):
        self._add_rule(name, [LOSER], account="bob")
        self._erase(name, [], rule)

    def _share(self, name, files, rule):
        body = {"dids": [{"scope": "ann", "name": files[0].removeprefix("ann:")}]}
        self.call("share", "POST", f"/dids/ann/{self._create()}/dids", body, did=files[0])
        self._erase(name, files[1:], rule)

    def dump(self):
        if not self._stopping.is_set():
            self._dark.add(self._stores.plant(random.choice(["P1", LOSER, "FAR"])))
        lists = [(store, time.time(), sorted(self._stores.paths(store))) for store in STORES]
        time.sleep(random.uniform(2, 15))
        for store, taken, paths in lists:
            body = {"store": store, "taken_at": datetime.fromtimestamp(taken, UTC).isoformat()}
            route = f"/v1/dumps/{self.call('begin dump', 'POST', '/v1/dumps', body, account='root')['id']}"
            self.call("send dump", "PUT", f"{route}/parts/0", "\n".join(["# A dump", *paths, ""]), account="root")
            about = {"store": store, "taken": taken, "paths": paths, "grace": GRACE}
            self.call("dump", "POST", f"{route}/finish", {"parts": 1}, account="root", **about)
            if held := self.call("held", "GET", f"/v1/audit/{store}/dark?state=held", store=store):
                with suppress(Refused):  # This operator approves anything.
                    self.call("approve", "POST", f"/v1/audit/{store}/approve", {"files": len(held)}, account="root")

    def kept(self):
        return [did for did in self.files if did not in self._doomed]

    def is_settled(self):
        held = {store: self._stores.dids(store) for store in STORES}
        return self._lost <= held[LOSER] and not (self._doomed | self._dark) & set().union(*held.values())
