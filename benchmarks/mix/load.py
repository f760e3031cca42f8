"""One load process. It starts each piece of work at its scheduled time, whatever has become of the earlier ones."""

import asyncio
import gc
import itertools
import math
import random
import resource
import time
from bisect import bisect
from collections import defaultdict
from contextvars import ContextVar
from operator import itemgetter

import msgspec
import uvloop

from benchmarks.mix import records
from benchmarks.mix.records import NEVER, Run, Seen, Sighting, Upload
from benchmarks.mix.scenario import LEAD, LOOKUPS, OLDEST, PAUPER, RULE_LIMIT, SCOPE, UPLOADS, Urn, arrivals
from benchmarks.mix.wire import Wire, split
from kestrel.standin import synthetic
from kestrel.standin.spec import PREFIX

TIMEOUT = 10
POLL = 0.1
SIGHTED = 16  # One look-up in so many is kept, to be compared with the stores' logs.
READ_BACK = 50  # One upload in so many is looked up as soon as it is acknowledged.
CONNECTIONS = 400  # To the API, opened beforehand.
DUE = ContextVar("DUE")  # When a task's first call was to be sent. None once it has been.


class Failed(Exception):
    """A call failed or was refused, and has been counted."""


class Listing(msgspec.Struct, gc=False):
    name: str
    bytes: int
    adler32: str
    rses: dict[str, list[str]]


_json = msgspec.json.Decoder().decode
_listings = msgspec.json.Decoder(Listing).decode_lines


def _item(answer):
    """The only item of a bulk answer."""
    (item,) = _json(answer)
    if error := item.get("error"):
        raise ValueError(error["ExceptionClass"])
    return item


def play(run_file, start, part, parts):
    gc.disable()  # A collection would pass for a slow answer.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return msgspec.msgpack.encode(uvloop.run(Load(records.read(Run, run_file), start, part, parts).play()))


class Load:
    def __init__(self, run, start, part, parts):
        self.scenario = scenario = run.scenario
        self.shape, self.window, self.hung = scenario.shape, scenario.shape.window, scenario.hung
        self.start, self.part, self.parts = start, part, parts
        self.authority, self.apis = run.authority, [split(url)[0] for url in run.urls]
        self.next_api = itertools.cycle(self.apis).__next__
        self.headers = {
            account: f"X-Rucio-Auth-Token: {token}\r\nContent-Type: application/json\r\nPrefer: wait=30\r\n"
            for account, token in run.tokens.items()
        }
        self.chance = random.Random(f"{self.shape.seed} {part}")
        self.accounts, self.popular = Urn(scenario.accounts), Urn(scenario.popular)
        whole = [*scenario.archive, *scenario.popular, scenario.big]
        self.anywhere = Urn(whole, [dataset.files for dataset in whole])
        self.streams = Urn([([rule.complete for rule in stream], stream) for stream in scenario.streams])
        self.seen, self.watched, self.numbers = Seen(), {}, itertools.count()

    def now(self):
        return time.time() - self.start

    async def play(self):
        self.wire = Wire(self.authority, TIMEOUT)
        for host in self.apis:
            await self.wire.prepare(host, CONNECTIONS // len(self.apis) + 1)
        running = {asyncio.create_task(self.watch_rules())}
        for number, (due, work, *arguments) in enumerate(self.schedule()):
            while (early := due - self.now()) > 0:
                await asyncio.sleep(max(early, 0.001))
            running.add(task := asyncio.create_task(self.attempt(work, due, arguments)))
            task.add_done_callback(running.discard)
            if number % 64 == 0:
                await asyncio.sleep(0)  # A load that has fallen behind must still read its answers.
        await asyncio.sleep(1)
        for task in running:
            task.cancel()
        await asyncio.wait(running)
        self.seen.connections = self.wire.opened
        return self.seen

    def schedule(self):
        scenario, shape = self.scenario, self.shape
        fixed = [(rule.at, self.open_dataset if rule.source else self.add_rule, rule) for rule in scenario.expiring]
        fixed += [(loss.at, self.read_lost, loss) for loss in scenario.losses]
        fixed += [(second, self.overdraw) for second in range(LEAD, shape.end, 5)]
        if scenario.big.files:
            fixed.append((scenario.big_rule.at, self.follow_big_rule, scenario.big_rule))
        by_second = defaultdict(list)
        for work in fixed[self.part :: self.parts]:
            by_second[int(work[0])].append(work)
        drawn = [(self.upload, UPLOADS, "uploads"), (self.look_up_any, LOOKUPS, "lookups")]
        for second in range(shape.end):
            works = by_second[second]
            for work, rate, part in drawn:
                if second >= LEAD and part not in shape.without:
                    works += [(due, work) for due in arrivals(self.chance, rate * shape.k / self.parts, second)]
            yield from sorted(works, key=itemgetter(0))

    async def attempt(self, work, due, arguments):
        DUE.set(due)
        try:
            await work(due, *arguments)
        except Failed:
            pass
        except Exception as error:
            self.seen.breaches.append(f"An answer made no sense: to {work.__name__}, {error!r}")

    async def call(self, what, counted, read, *request):
        """Returns what `read` makes of the answer."""
        self.seen.calls += counted
        problem = "no answer by the end"
        try:
            status, answer, sent = await self.wire.send(*request)
            if (due := DUE.get()) is not None:
                DUE.set(None)
                if counted:
                    self.seen.lags.append(sent - self.start - due)
            if status >= 300:
                raise ValueError(f"{status} {answer[:80].decode(errors='replace')}")
            result, problem = read(answer), None
            return result
        except (OSError, ValueError) as error:
            problem = str(error) or type(error).__name__
            raise Failed from None
        finally:
            if problem and counted:
                self.seen.failures[f"{what}: {problem}"] += 1

    def post(self, account, route, body, counted, read=_item, what=None):
        body, headers = msgspec.json.encode(body), self.headers[account]
        return self.call(what or route, counted, read, "POST", self.next_api(), route, body, headers)

    # Look-ups.

    async def look_up_any(self, due):
        chance = self.chance
        dataset = (self.popular if chance.random() < 0.5 else self.anywhere).draw(chance)
        name, delay = dataset.file(int(chance.random() * dataset.files)), NEVER
        try:
            await self.look_up(SCOPE, name, dataset.stores, int(due) in self.window, chance.random() < 1 / SIGHTED)
            delay = self.now() - due
        finally:
            self.seen.lookups.setdefault(int(due), []).append(delay)

    async def look_up(self, scope, name, homes, counted, keep):
        """Returns the paths by store, having checked the facts, and that the file is listed at all its `homes`."""
        body, asked = {"dids": [{"scope": scope, "name": name}]}, self.now()
        found = await self.post(self.accounts.draw(self.chance), "/replicas/list", body, counted, _listings)
        file = found[0] if len(found) == 1 else None
        right = file and (file.name, file.bytes, int(file.adler32, 16)) == (name, *synthetic.facts(name))
        if not right or not all(file.rses.get(store) for store in homes if store != self.hung):
            self.seen.breaches.append(f"P2: {name} is at {', '.join(homes)}, and a look-up gave {found}")
        elif keep:
            paths = {store: urls[0].partition(PREFIX)[2] for store, urls in file.rses.items()}
            self.seen.sightings += [Sighting(asked, self.now(), *replica) for replica in paths.items()]
            return paths
        return {}

    # Uploads.

    async def open_dataset(self, due, rule):
        """One rule keeps its files where they are written, and the other owes each a copy."""
        counted = int(due) in self.window and not self.scenario.needs_hung(rule)
        body = {"type": "DATASET", "rules": [{"copies": 1, "rse_expression": rule.source}]}
        await self.post(rule.account, f"/dids/{rule.scope}/{rule.dataset}", body, counted, bytes, "/dids")
        await self.add_rule(due, rule)

    async def upload(self, due):
        closing, stream = self.streams.draw(self.chance)
        rule, number = stream[bisect(closing, due)], next(self.numbers)
        upload = Upload(f"{rule.dataset}.{self.part}-{number}", rule.id, due)
        self.seen.uploads.append(upload)
        counted = int(due) in self.window and rule.source != self.hung
        size, adler32 = synthetic.facts(upload.name)
        file = {"did": f"{rule.scope}:{upload.name}", "bytes": size, "adler32": f"{adler32:08x}"}
        body = {"store": rule.source, "dataset": f"{rule.scope}:{rule.dataset}", "files": [file]}
        started = await self.post(rule.account, "/v1/uploads", body, counted)
        await self.call("PUT", counted, bytes, "PUT", *split(started["url"]), synthetic.content(upload.name))
        finish = rule.account, "/v1/uploads/finish", {"attempts": [started["attempt"]]}, counted
        while (await self.post(*finish))["state"] != "available":
            if self.now() > due + OLDEST:
                return
            await asyncio.sleep(POLL + (self.now() - due) / 10)
        upload.available = self.now()
        if number % READ_BACK == 0:
            await self.look_up(rule.scope, upload.name, (rule.source,), False, True)

    # Rules.

    async def state_rule(self, rule, counted):
        request = {"id": rule.id, "did": f"{rule.scope}:{rule.dataset}", "where": rule.store}
        lifetime = f"{math.ceil((rule.expires - rule.at) * 1000) / 1000}s"
        await self.post(rule.account, "/v1/rules", {"rules": [request | {"lifetime": lifetime}]}, counted)
        self.seen.accepted[rule.id] = self.now()

    async def add_rule(self, due, rule):
        needs_hung = self.scenario.needs_hung(rule)
        await self.state_rule(rule, int(due) in self.window and not needs_hung)
        # An open dataset's rule is OK whenever it has caught up, so it is asked only after the last upload's start.
        wait = RULE_LIMIT if needs_hung else 2 if rule.source else 0
        self.watched[rule.id] = rule, rule.complete + wait

    def progress(self, ids):
        body, account = {"ids": ids}, self.accounts.draw(self.chance)
        return self.post(account, "/v1/rules/progress", body, int(self.now()) in self.window, _json)

    async def watch_rules(self):
        while True:
            await asyncio.sleep(POLL)
            now = self.now()
            if rules := [rule for rule, next_look in self.watched.values() if next_look <= now][:1000]:
                await self.attempt(self.poll, None, [rules])

    async def poll(self, _, rules):
        asked = self.now()
        found = await self.progress([rule.id for rule in rules])
        now = self.now()
        for rule in rules:
            del self.watched[rule.id]
            if rule.id not in found:
                if now < rule.expires:
                    self.seen.breaches.append(f"P2: rule {rule.id} was acknowledged, and is not shown")
            elif found[rule.id]["state"] == "OK":
                self.seen.ok_asked[rule.id], self.seen.ok_at[rule.id] = asked, now
            elif not self.scenario.needs_hung(rule):
                self.watched[rule.id] = rule, now + (now > rule.complete + RULE_LIMIT)

    async def follow_big_rule(self, _, rule):
        await self.state_rule(rule, True)
        for moment in (self.window.start, self.window.stop):
            await asyncio.sleep(moment - self.now())
            self.seen.big_progress.append((await self.progress([rule.id]))[rule.id]["ok"])

    async def overdraw(self, _):
        dataset = self.popular.draw(self.chance)
        body = {"rules": [{"did": f"{SCOPE}:{dataset.name}", "where": dataset.stores[0], "lifetime": "1s"}]}
        (answer,) = await self.post(PAUPER, "/v1/rules", body, False, _json)
        if not answer.get("error"):
            self.seen.breaches.append(f"P7: a rule on {dataset.name} was accepted beyond its account's quota")

    # Losses.

    async def read_lost(self, due, loss):
        counted = int(due) in self.window and not self.scenario.needs_hung(loss)
        (store, other), account, name = loss.dataset.stores, loss.dataset.owner, loss.dataset.file(0)
        file = await self.post(account, "/v1/downloads", {"dids": [f"{SCOPE}:{name}"]}, counted, _json)
        # If it is not listed, Kestrel has found the loss by itself.
        for url in (source["url"] for source in file["sources"] if source["store"] == store):
            if await self.is_missing(url):
                body = {"replicas": [{"did": file["did"], "store": store}], "reason": "not found"}
                await self.post(account, "/v1/suspects", body, counted)
        while not self.scenario.needs_hung(loss):
            await asyncio.sleep(0.25 + (self.now() - due) / 10)
            if (await self.look_up(SCOPE, name, (other,), False, True)).get(store, loss.path) != loss.path:
                self.seen.repaired_at[loss.path] = self.now()
                return

    async def is_missing(self, url):
        try:
            status, *_ = await self.wire.send("GET", *split(url))
        except OSError:
            raise Failed from None
        return status == 404
