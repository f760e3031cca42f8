"""What a user can do, with each acknowledged write followed at once by a question about it."""

import asyncio
import gzip
import time
import uuid
import zlib
from datetime import UTC, datetime

from tests.faults.terms import DRAINED, SUBSCRIBED

SCOPE = "run"
OWNER, FRIEND = "owner", "friend"
TIGHT = [f"tight{number}" for number in range(4)]
ACCOUNTS = [OWNER, FRIEND, *TIGHT]
_DRAIN = f"/v1/stores/{DRAINED}/drain"


def _dids(names):
    return {"dids": [{"scope": SCOPE, "name": name} for name in names]}


def _erasure(name):
    return f"/v1/erasures/{SCOPE}/{name}?id={uuid.uuid5(uuid.NAMESPACE_URL, name).hex}"


class User:
    def __init__(self, session):
        self.session = session
        self._call = session.call
        self._erased, self._rereading = {}, ""

    async def create(self, name, kind="DATASET"):
        call = await self._call("create", "POST", f"/dids/{SCOPE}/{name}", {"type": kind}, account=OWNER, did=name)
        return call.done or call.status == 409

    async def close(self, name):
        return (await self._call("close", "PUT", f"/dids/{SCOPE}/{name}/status", {"open": False}, did=name)).done

    async def attach(self, parent, children):
        path = f"/dids/{SCOPE}/{parent}/dids"
        call = await self._call("attach", "POST", path, _dids(children), account=OWNER, did=parent, children=children)
        await self.list_files(parent)
        return call.done

    async def detach(self, parent, children):
        path = f"/dids/{SCOPE}/{parent}/dids"
        await self._call("detach", "DELETE", path, _dids(children), account=OWNER, did=parent, children=children)
        await self.list_files(parent)

    async def list_files(self, name, **about):
        return await self._call("files", "GET", f"/dids/{SCOPE}/{name}/files", did=name, **about)

    async def list_stores(self, name):
        await self._call("stores", "GET", f"/v1/collections/{SCOPE}/{name}/stores", did=name)

    async def upload(self, name, content, store, dataset, *, sends=None, finishes=True):
        """`sends` are the bytes that really go to the store. Returns whether the file became available."""
        facts = {"bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
        body = {"store": store, "dataset": f"{SCOPE}:{dataset}", "files": [{"did": f"{SCOPE}:{name}", **facts}]}
        about = {"file": name, "store": store}
        started = await self._call("upload", "POST", "/v1/uploads", body, account=OWNER, did=dataset, **about, **facts)
        if not (started.done and started.answer[0]["url"]):
            return False
        await self.session.at_store("PUT", started.answer[0]["url"], sends or content, **about)
        if not finishes:
            return False
        body = {"attempts": [started.answer[0]["attempt"]]}
        finished = await self._call("finish", "POST", "/v1/uploads/finish", body, account=OWNER, **about)
        return finished.done and finished.answer[0]["state"] == "available"

    async def add_rule(self, did, stores, *, copies=1, lifetime=None, account=OWNER, grouping="DATASET", at=None):
        """Returns the rule's id if it was accepted. One that is to be moved among its stores begins `at` one."""
        terms = {"where": at or "|".join(stores), "copies": copies, "grouping": grouping}
        terms |= {"lifetime": f"{lifetime}s"} if lifetime else {}
        return await self._state_rule(did, terms, account=account, stores=stores, copies=copies, lifetime=lifetime)

    async def delete_after(self, did, store, seconds, account):
        terms = {"sentence": f"one copy on {store}, delete after {seconds} seconds"}
        about = {"stores": [store], "copies": 1, "lifetime": seconds, "erases": account == OWNER}
        return await self._state_rule(did, terms, account=account, **about)

    async def add_account(self):
        name = f"a{uuid.uuid4().hex[:20]}"
        await self._call("add account", "POST", f"/accounts/{name}", {"type": "USER"}, name=name)
        return name

    async def make_administrator(self, account):
        path = f"/accounts/{account}/attr/admin"
        return (await self._call("give right", "POST", path, {"key": "admin", "value": True})).done

    async def set_limit(self, account, stores, room):
        path = f"/accounts/{account}/limits/global/{'%7C'.join(stores)}"
        return (await self._call("limit", "POST", path, {"bytes": room})).done

    async def compete_for_quota(self, did, stores, size, room):
        """A new account gets `room` bytes for these stores together, and asks for `size` at each, all at once."""
        if await self.set_limit(payer := await self.add_account(), stores, room):
            about = {"copies": 1, "lifetime": None, "fitting": room // size, "payer": payer}
            rules = (self._state_rule(did, {"where": at, "account": payer}, stores=[at], **about) for at in stores)
            await asyncio.gather(*rules)

    async def use_up_quota(self, did, store, size):
        """A new account's rule, for which it has just enough. Returns the rule's id if it was accepted."""
        if await self.set_limit(payer := await self.add_account(), [store], size):
            terms = {"where": store, "account": payer, "lifetime": "20s"}
            about = {"copies": 1, "lifetime": 20, "fitting": 1, "uses_up": True, "payer": payer}
            return await self._state_rule(did, terms, stores=[store], **about)
        return None

    async def _state_rule(self, did, terms, **about):
        id_ = uuid.uuid4().hex
        body = {"rules": [{"did": f"{SCOPE}:{did}", "id": id_, **terms}]}
        call = await self._call("add rule", "POST", "/v1/rules", body, rule=id_, did=did, **about)
        if not about.get("uses_up"):  # Its next call must come before the evaluator does.
            await self.progress([id_])
        return id_ if call.done and not call.answer[0]["error"] else None

    async def extend(self, rule, lifetime):
        await self._call(
            "extend", "PUT", f"/v1/rules/{rule}", {"lifetime": f"{lifetime}s"}, rule=rule, lifetime=lifetime
        )

    async def move(self, rule, store):
        await self._call("move", "PUT", f"/v1/rules/{rule}", {"where": store}, rule=rule, store=store)

    async def remove(self, rule):
        await self._call("remove rule", "DELETE", f"/rules/{rule}", {}, rule=rule)
        await self.progress([rule])

    async def progress(self, rules, **about):
        return await self._call("progress", "POST", "/v1/rules/progress", {"ids": rules}, rules=rules, **about)

    async def wait(self, rule, seconds=20):
        """Whether the rule turned OK."""
        deadline, pause = time.monotonic() + seconds, 0.05
        while rule and time.monotonic() < deadline:
            if (call := await self.progress([rule])).done:
                if rule not in call.answer:
                    return False
                if call.answer[rule]["state"] == "OK":
                    return True
            await asyncio.sleep(pause := min(pause * 2, 2))
        return False

    async def look_up(self, names, **about):
        """{file: {store: [URL]}}"""
        call = await self._call("look up", "POST", "/replicas/list", _dids(names), dids=names, **about)
        return {row["name"]: row["rses"] for row in call.answer} if call.done else {}

    async def read(self, name, store=None):
        """Reads the best disk replica, or the one at that store, and reports it if it is missing or wrong."""
        call = await self._call("download", "POST", "/v1/downloads", {"dids": [f"{SCOPE}:{name}"]}, dids=[name])
        for row in call.answer if call.done else []:
            for source in [each for each in row["sources"] if not each["tape"] and store in (None, each["store"])][:1]:
                about = {"file": name, "store": source["store"]}
                got = await self.session.at_store("GET", source["url"], **about)
                if got.status == 404 or (got.done and got.answer != [row["bytes"], int(row["adler32"], 16)]):
                    body = {"replicas": [{"did": f"{SCOPE}:{name}", "store": source["store"]}]}
                    await self._call("suspect", "POST", "/v1/suspects", body, account=FRIEND, **about)

    async def erase(self, name, account=OWNER):
        call = await self._call("erase", "POST", _erasure(name), account=account, did=name, owner=OWNER)
        self._erased[name] = call.done

    async def undo_erasure(self, name):
        await self._call("undo", "DELETE", f"/v1/erasures/{SCOPE}/{name}", account=OWNER, did=name)
        if self._erased.pop(name):  # As a try that had lain in a paused API process would.
            await self._call("late repeat", "POST", _erasure(name), account=OWNER, did=name)

    async def label(self, name, value):
        path = f"/dids/{SCOPE}/{name}/meta"
        call = await self._call("label", "POST", path, {"meta": {"step": value}}, account=OWNER, did=name, value=value)
        await self.labels(name)
        return call.done

    async def labels(self, name):
        await self._call("labels", "GET", f"/dids/{SCOPE}/{name}/meta?plugin=JSON", did=name)

    async def subscribe(self, store):
        options = {"filter": {"pattern": SUBSCRIBED}, "replication_rules": [{"copies": 1, "rse_expression": store}]}
        call = await self._call("subscribe", "POST", f"/subscriptions/{FRIEND}/{SUBSCRIBED}", {"options": options})
        return call.done or call.status == 409

    async def list_rules(self, name, **about):
        await self._call("rules", "GET", f"/dids/{SCOPE}/{name}/rules", did=name, **about)

    async def attach_to_closed(self, parent, children):
        path = f"/dids/{SCOPE}/{parent}/dids"
        await self._call("forbidden", "POST", path, _dids(children), account=OWNER, by=["close", parent])

    async def upload_other_bytes(self, name, store):
        body = {"store": store, "files": [{"did": f"{SCOPE}:{name}", "bytes": 1, "adler32": "00010001"}]}
        await self._call("forbidden", "POST", "/v1/uploads", body, account=OWNER, by=["finish", name])

    async def read_feed(self, reader, cursor, **about):
        """Returns the next cursor, and whether there may be more. After a restore it begins anew, as another reader."""
        path = f"/v1/events?kind=rule.added&kind=rule.removed&kind=replica&limit=5000&after={cursor}"
        call = await self._call("events", "GET", path, reader=reader + self._rereading, **about)
        if call.status == 410:
            self._rereading += "" if about.get("final") else " again"
            return "start", not about.get("final")
        return (call.answer["cursor"], call.answer["more"]) if call.done else (cursor, True)

    async def sign_in_and_out(self, pause):
        """Several servers have seen the token before it is revoked."""
        async with self.session.another_token(FRIEND) as token:
            for signed_in in (True, False):
                path = f"/v1/quotas?account={FRIEND}"
                await asyncio.gather(*(self._call("use token", "GET", path, account=token) for _ in range(4)))
                if signed_in:
                    await self._call("sign out", "POST", "/v1/logout", account=token)
                    await asyncio.sleep(pause)

    async def pause_deletion(self):
        return (await self._call("pause", "POST", "/v1/deletion/pause", {})).done

    async def resume_deletion(self):
        await self._call("resume", "POST", "/v1/deletion/resume")

    async def drain(self, to):
        return (await self._call("drain", "PUT", _DRAIN, {"to": to})).done

    async def drained(self, **about):
        """Whether no drain is under way."""
        call = await self._call("drain status", "GET", _DRAIN, **about)
        return call.answer["done"] if call.done else bool(call.status)

    async def cancel_drain(self):
        return bool((await self._call("cancel drain", "DELETE", _DRAIN)).status)

    async def quotas(self):
        await self._call("quotas", "GET", "/v1/quotas")

    async def submit_dump(self, store, taken, paths):
        body = {"store": store, "taken_at": datetime.fromtimestamp(taken, UTC).isoformat()}
        if (begun := await self._call("begin dump", "POST", "/v1/dumps", body, store=store)).done:
            route = f"/v1/dumps/{begun.answer['id']}"
            part = gzip.compress("".join(f"{path}\n" for path in paths).encode(), 1)
            if (await self._call("dump part", "PUT", f"{route}/parts/0", part)).done:
                dark = [path for path in paths if "/dark" in path]
                await self._call("dump", "POST", f"{route}/finish", {"parts": 1}, store=store, taken=taken, dark=dark)
