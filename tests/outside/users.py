"""What users and an operator do. They judge nothing."""

import random
import time
import zlib
from urllib.parse import unquote, urlsplit
from uuid import uuid4

HOMES, POOL = ["A", "B"], ["P1", "P2", "P3"]
STORES = [*HOMES, *POOL, "FAR"]  # No home reaches FAR directly.
LIMIT = 400_000  # Of the account `tight`.


def path_in(url):
    return unquote(urlsplit(url).path).partition("/data/")[2]


class Users:
    def __init__(self, call, stopping):
        self.call, self._stopping = call, stopping
        self.files, self.rules, self._cursor = [], [], "start"
        self._resting = []  # Datasets whose lives are over, each with a store that none of their rules allows.

    def produce(self):
        """One dataset's life."""
        name, home = self._create(), random.choice(HOMES)
        kind = random.choice(["pool", "pool", "hop", "pause", "quota"])
        rules = [self._add_rule(name, [home])]
        if kind == "pause":
            stores = random.choice([["P3"], ["P2", "P3"]])  # Only one of two copies may pass, to save an upload.
            rules.append(self._add_rule(name, stores, len(stores)))
            self.call("pause", "PUT", f"/v1/rules/{rules[1]}", {"paused": True}, rule=rules[1])
        for _ in range(2):
            self._upload(name, home)
            self.call("list", "GET", f"/dids/ann/{name}/files", dataset=name)
            self.progress(rules)
            time.sleep(6 * (kind == "pause"))
        if kind == "pause":
            self.call("resume", "PUT", f"/v1/rules/{rules[1]}", {"paused": False}, rule=rules[1])
        elif kind == "pool":
            rules.append(self._add_rule(name, POOL, random.choice([1, 2])))
        elif kind == "hop":
            rules.append(self._add_rule(name, ["FAR"]))
        self.call("close", "PUT", f"/dids/ann/{name}/status", {"open": False}, dataset=name)
        if kind == "quota":
            self._add_rule(name, ["P1"], account="tight")
        self._await(rules, random.choice([0.5, 30, 30, 30]))
        for rule in random.sample(rules, random.randint(0, len(rules))):
            self.call("remove rule", "DELETE", f"/rules/{rule}", rule=rule)
        self.progress(rules)
        self._resting.append((name, *{*HOMES} - {home}))

    def revisit(self):
        """A dataset that has rested, and may be packed, gets one more rule for a while."""
        self._stopping.wait(1)
        if len(self._resting) > 5:
            name, store = self._resting.pop(0)
            self.call("list", "GET", f"/dids/ann/{name}/files", dataset=name)
            self._await([rule := self._add_rule(name, [store])], 30)
            self.call("remove rule", "DELETE", f"/rules/{rule}", rule=rule)

    def _create(self):
        name = f"set-{uuid4().hex[:10]}"
        self.call("create", "POST", f"/dids/ann/{name}", {"type": "DATASET"}, dataset=name)
        return name

    def _await(self, rules, seconds):
        deadline = time.time() + seconds
        while not (met := all(one["complete"] for one in self.progress(rules).values())) and time.time() < deadline:
            time.sleep(0.3)
        return met

    def _add_rule(self, dataset, stores, copies=1, account="ann", lifetime=None):
        rule = uuid4().hex
        terms = {"id": rule, "did": f"ann:{dataset}", "where": "|".join(stores), "copies": copies, "meta": {"of": rule}}
        about = {"rule": rule, "dataset": dataset, "stores": stores, "copies": copies}
        if lifetime:
            terms["lifetime"], about["lifetime"] = f"{lifetime}s", lifetime
        self.call("add rule", "POST", "/v1/rules", {"rules": [terms]}, account=account, **about)
        self.rules.append(rule)
        return rule

    def _upload(self, dataset, store):
        """Only calls about one file are answered in lists."""
        return [did for count in random.choice([[3], [1, 1, 1]]) for did in self._send(dataset, store, count)]

    def _send(self, dataset, store, count):
        sizes = [1_200_000 if random.random() < 0.02 else random.randint(1, 20_000) for _ in range(count)]
        left = {f"ann:file-{uuid4().hex[:12]}": random.randbytes(size) for size in sizes}
        dids = list(left)
        while left:
            files = [{"did": did, "bytes": len(b), "adler32": f"{zlib.adler32(b):08x}"} for did, b in left.items()]
            body, attempts = {"store": store, "dataset": f"ann:{dataset}", "files": files}, {}
            for one in self.call("start", "POST", "/v1/uploads", body, dataset=dataset):
                if one["pending"] or (one["url"] and self._put(one, store, left[one["did"]])):
                    attempts[one["attempt"]] = one["did"]
                elif not one["url"] and not one["error"]:
                    self._confirm(one["did"], left)
            while attempts:
                for one in self.call(
                    "finish", "POST", "/v1/uploads/finish", {"attempts": [*attempts], "written": True}
                ):
                    if one["state"] == "available":
                        self._confirm(attempts[one["attempt"]], left)
                    if one["state"] != "pending":
                        del attempts[one["attempt"]]
                time.sleep(0.2 * bool(attempts))
            time.sleep(bool(left))
        return dids

    def _put(self, upload, store, data):
        began, (status, _) = time.time(), self.call.at_store("PUT", upload["url"], data)
        self.call.record.add("put", began, store=store, path=path_in(upload["url"]), reply=status)
        return 200 <= status < 300

    def _confirm(self, did, left):
        self.call.record.add("confirmed", time.time(), did=did)
        self.files.append(did)
        del left[did]

    def progress(self, rules, **about):
        return self.call("progress", "POST", "/v1/rules/progress", {"ids": rules}, **about)

    def look_up(self, dids, **about):
        return self.call("look up", "POST", "/v1/downloads", {"dids": dids}, **about)

    def read(self, file):
        """Reads each replica and reports the bad ones, as a reader should. Returns whether all were good."""
        bad = []
        for source in file["sources"]:
            began, (status, data) = time.time(), self.call.at_store("GET", source["url"])
            place, adler32 = {"did": file["did"], "store": source["store"]}, f"{zlib.adler32(data):08x}"
            self.call.record.add("read", began, path=path_in(source["url"]), reply=status, adler32=adler32, **place)
            bad += [place] * (adler32 != file["adler32"])
        if bad:
            self.call("suspect", "POST", "/v1/suspects", {"replicas": bad}, account="root")
        return not bad

    def browse(self):
        time.sleep(0.2)
        if self.files:
            self.progress(_some(self.rules))
            dids = [{"scope": "ann", "name": did.removeprefix("ann:")} for did in _some(self.files)]
            self.call("replicas", "POST", "/replicas/list", {"dids": dids})
            for file in self.look_up(_some(self.files))[:1]:
                self.read(file)

    def glance(self):
        """Look-ups of one file, with no other call between them, so that they go on while a primary is silent."""
        time.sleep(0.05)
        if self.files:
            did = random.choice(random.choice([self.files, self.files[-200:], self.files[-10:]]))
            if random.random() < 0.5:
                self.look_up([did])
            else:
                self.call("replicas", "POST", "/replicas/list", {"dids": [{"scope": "ann", "name": did[4:]}]})

    def follow(self):
        time.sleep(0.3)
        page = self.call("events", "GET", f"/v1/events?after={self._cursor}&kind=rule&kind=replica&kind=file&kind=link")
        self._cursor = page["cursor"]
        return page["events"]

    def rebalance(self):
        self._stopping.wait(2)
        store = random.choice(POOL)
        self.call(
            "rebalance",
            "PUT",
            f"/v1/stores/{store}/rebalance",
            {"bytes": 150_000, "again": True},
            account="root",
            store=store,
        )


def _some(items):
    """Mostly the newest, which are changing."""
    return list({*random.choices(items[-40:], k=random.randint(0, 5)), random.choice(items)})
