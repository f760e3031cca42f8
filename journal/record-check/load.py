"""Runs a real cluster under a mixed load and faults, and writes a record for checker.py.

    .venv/bin/python load.py [FOLDER] [--seed N] [--seconds S] [--faults KIND] [--also ...] [--without FEATURE...]

It then runs checker.py, and exits with 0 for no breach, 1 for a breach, and 2 if the run itself failed.

A *world* is two accounts with their scopes. One thread works in a tame world, so the checker knows its state exactly.
Several threads race in a wild one. An operator drains, rebalances and pauses meanwhile. At the end every obstacle is
lifted, the cluster is left to come to rest, and a census is taken. FOLDER/record.jsonl has all of it.
"""

import argparse
import hmac
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
import cuts
from harms import SETTLING, Harms, signal_all
from lab import PASSWORD, Lab, name_in, named, path, until
from stories import Stories, in_rucios_words

WINDOW, SECRET = 8, "a-secret-that-is-long-enough-for-a-webhook"
STORES = {
    "D1": dict(continent="europe"), "D2": dict(continent="europe", settling=f"{SETTLING}s"), "D3": dict(continent="asia"),
    "SMALL": dict(continent="asia", capacity=600_000), "CACHE": dict(continent="europe", capacity=500_000, cache=True),
    "X1": dict(continent="europe"), "X2": dict(continent="asia", settling=f"{SETTLING}s"),
    "T1": dict(continent="europe", type="tape"), "T2": dict(continent="asia", type="tape"),
    "S1": dict(continent="asia", capacity=900_000),  # S3: see bucket.py.
    "H1": dict(continent="america"), "H2": dict(continent="america"),  # No fault or operator touches these two.
}  # fmt: skip
TROUBLED = [store for store in STORES if store[0] != "H"]
WHERE = [
    ("D1", 1), ("D2", 1), ("D3", 1), ("X1", 1), ("X2", 1), ("T1", 1), ("CACHE", 1), ("SMALL", 1), ("SMALL|D3", 1),
    ("SMALL|CACHE", 1), ("X1|D1", 2), ("X1|X2|D3", 2), ("type=disk", 3), ("type=disk", 2), ("type=tape", 2), ("*", 3),
    ("continent=asia&type=disk", 2), ("continent=europe", 2), ("hot=yes", 1), ("hot=yes", 2), ("D1|D2|D3", 2),
    ("S1", 1), ("S1|D1", 2), ("S1|T1", 2), ("S1|SMALL", 1),
]  # fmt: skip
SENTENCES = {  # The clauses are (stores, copies, seconds); then the seconds after which the data is erased.
    "one copy on tape, and one on disk in Asia": (
        [("type=tape", 1, None), ("continent=asia&type=disk", 1, None)],
        None,
    ),
    "one on disk for 12 seconds and one on tape": ([("type=disk", 1, 12), ("type=tape", 1, None)], None),
    "one copy at X1 plus two on disk": ([("X1", 1, None), ("type=disk", 2, None)], None),
    "two copies on disk, delete after 15 seconds": ([("type=disk", 2, 15)], 15),
    "one copy on tape, delete after 10 seconds": ([("type=tape", 1, 10)], 10),
}
SUBSCRIPTIONS = {"a": ("type=tape", 1), "b": ("X1|D2", 1), "c": ("type=disk", 2)}
TIGHT = {"type=disk": 700_000, "continent=asia": 300_000, "*": 900_000}
PLENTY = 10**11
LATE = {"attach", "detach", "attach_many", "close", "rule", "change", "remove", "erase", "undo", "metadata", "lifetime", "drain",
        "drain_cancel", "downtime", "downtime_end", "switch", "deletion_pause", "deletion_resume", "suspend", "limit", "link"}  # fmt: skip
NOT_IN_A_CRISIS = set(
    [
        "drain",
        "downtime",
        "pauses",
        "suspensions",
        "revocations",
        "newcomers",
        "dark",
        "late_tries",
        "hit_a_store",
        "hit_a_daemon",
        "cut_a_daemon",
        "clocks",
        "disks",
        "power_cuts",
        "floods",
        "campaigns",
    ]
)
DAEMONS = {"api", "registrar", "evaluator", "mover", "verifier", "expirer", "reaper", "steward", "auditor"}


def content(did):
    source = random.Random(did)
    return source.randbytes(source.randrange(1000, 20000))


def adler(data):
    return f"{zlib.adler32(data):08x}"


class Run(Harms, Stories):
    def __init__(self, options):
        self.o, self.stopping, self.over = options, threading.Event(), threading.Event()
        self.folder = Path(options.folder).resolve()
        self.folder.mkdir(parents=True)
        self.file = os.open(self.folder / "record.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        names = [f"t{n}" for n in range(options.tame)] + [f"w{n}" for n in range(options.wild)]
        self.sent, self.revoked, self.serial = [], [], iter(range(10**9))
        self.spared, self.arrivals, self.helpers, self.lab = set(), 0, [], None
        self.worlds = [World(self, name) for name in names]
        self.accounts = [account for world in self.worlds for account in world.accounts]
        self.tight = [world.accounts[0] for world in self.worlds[::3]] if self.has("quota") else []
        self.still = World(self, "s0")  # Its files are never changed. Probes and newcomers use them.

    def has(self, feature):
        return feature not in self.o.without

    def note(self, op, began=None, **facts):
        line = {"op": op, "began": began or time.time(), "ended": time.time()} | facts
        os.write(self.file, json.dumps(line).encode() + b"\n")

    def store_terms(self, name):
        terms = {"site": name.lower() + "site"} | STORES[name]
        if "capacity" in terms:
            terms["capacity"] = f"{terms['capacity']}B" if self.has("capacity") else "unlimited"
        text = f"[stores.{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in terms.items())
        return text + f'attributes = {{ hot = "{"no" if name == "D3" else "yes"}" }}\n' * (name[0] == "D")

    def grid(self):
        text = "".join(self.store_terms(name) for name in STORES if name != "S1")
        for account in [*self.accounts, *self.still.accounts, "subs", "prod"]:
            limits = TIGHT if account in self.tight else {"*": PLENTY}
            quotas = ", ".join(f'"{where}" = "{size}B"' for where, size in limits.items())
            text += f'[accounts.{account}]\npassword = "{PASSWORD}"\nscopes = ["{account}"]\nquotas = {{ {quotas} }}\n'
        settings = {"erasure.window": f"{WINDOW}s", "upload.keep": "10s", "upload.window": "40s", "audit.grace": "10s"}
        settings |= {"deletion.token_life": "10s", "transfer.recall_after": "3s"} | dict(
            s.split("=") for s in self.o.set
        )
        return text + "[settings]\n" + "".join(f'"{key}" = "{value}"\n' for key, value in settings.items())

    def call(self, op, method, route, body=None, who="root", quiet=False, **about):
        """Repeats as api.md says, and throws some answers away. Returns the answer, or None if it was a refusal."""
        began, call, failed = time.time(), uuid.uuid4().hex, []
        patience = began + 150
        held_back = op in LATE and random.random() < 0.3  # Its try 0 is left to `late_tries`.
        for number in range(held_back, 10**6):
            last = time.time()
            headers = {"X-Rucio-Auth-Token": self.tokens[who], "X-Kestrel-Try": f"{call}/{number}"}
            status, answer = self.api.call(method, route, body, timeout=15, headers=headers)
            if status in (429, 503) and not self.api.own.retry_after:
                self.note("no_retry_after", what=f"{method} {route}: {answer}")
            if self.has("lost") and not self.stopping.is_set() and not quiet and random.random() < 0.04:
                status, answer = 0, f"thrown away: {status} {answer}"
            if self.signing_in:
                patience = time.time() + 100
            if (
                status == 401
                and who[0] != "n"
                and who != "s0g"
                and (self.signing_in or headers["X-Rucio-Auth-Token"] != self.tokens[who])
                and time.time() < began + 400
            ):
                status, answer = 0, "signed out"
            if status not in (0, 429, 503) or time.time() > min(patience, began + 400):
                break
            failed.append([time.time(), status, str(answer)[:300]])
            time.sleep(0.4)
        if op == "feed" and status == 410:
            self.cursor = answer["details"]["oldest"]
            self.note("cursor_expired", began)
        if not quiet or status >= 500:
            self.note(op, began, last=last, who=who, route=f"{method} {route}", body=body, status=status, answer=answer,
                      failed=failed, **about)  # fmt: skip
        if (
            200 <= status < 300
            and held_back
            and not (isinstance(body, dict) and body.get("dry_run"))
            and not (op == "rule" and answer[0]["error"])
        ):
            self.sent.append((op, method, route, body, who, call))
        return (answer if answer != "" else True) if 200 <= status < 300 else None

    def at_store(self, method, url, data=None):
        where = urllib.parse.urlsplit(url)
        line = http.client.HTTPSConnection(where.hostname, where.port, context=self.api.tls, timeout=8)
        try:
            line.request(method, f"{where.path}?{where.query}", data)
            reply = line.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            line.close()

    def loop(self, step, seed, end=None):
        def go():
            source = random.Random(f"{self.o.seed}/{seed}")
            while not (end or self.stopping).is_set():
                try:
                    resting = self.crisis.is_set() and step.__name__ in NOT_IN_A_CRISIS
                    resting |= self.idle.is_set() and seed != "feed" and not step.__qualname__.startswith("Run.probe")
                    time.sleep(0.5) if resting else step(source)
                except Exception:
                    self.note("slip", step=step.__name__, said=traceback.format_exc(-2))
                    time.sleep(0.5)

        thread = threading.Thread(target=go, daemon=True)
        thread.start()
        return thread

    # The feed and the webhook

    def follow(self, _=None):
        page = self.call("feed", "GET", f"/v1/events?after={urllib.parse.quote(self.cursor)}&limit=1000", quiet=True)
        if page:
            self.cursor = page["cursor"]
            if page["events"]:
                self.note("events", events=page["events"])
                self.spared |= {
                    e["did"] for e in page["events"] if e["kind"] == "dataset.created" and ":spared." in e["did"]
                }
                self.arrivals += sum(e["kind"] == "replica.uploaded" for e in page["events"])
        if not (page and page["more"]):
            time.sleep(0.5)
        return page and (page["more"] or page["events"])

    def receive(self):
        run = self

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                signed = (
                    self.headers["X-Kestrel-Signature"]
                    == "sha256=" + hmac.new(SECRET.encode(), body, "sha256").hexdigest()
                )
                status = 500 if not run.stopping.is_set() and random.random() < 0.05 else 200
                ids = [event["id"] for event in json.loads(body)]
                run.note(
                    "hook", cell=self.headers["X-Kestrel-Cell"], signed=signed, size=len(body), ids=ids, answered=status
                )
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/hook"
        self.call("webhook", "POST", "/v1/webhooks", {"url": url, "secret": SECRET, "from_start": True})

    # Operators. Each of these runs in a thread of its own, and takes back what it did.

    def rest(self, r, least, most):
        self.stopping.wait(r.uniform(least, most))

    def rebalance(self, r):
        self.rest(r, 1, 4)
        store = r.choice(["D1", "D2", "D3", "SMALL", "X1", "X2", "T1", "S1"])
        self.call(
            "rebalance", "PUT", f"/v1/stores/{store}/rebalance", {"bytes": r.choice([1, 20_000, 80_000])}, store=store
        )

    def drain(self, r):
        self.rest(r, 5, 15)
        store = r.choice(["X1"] if "replace_store" in self.o.also else ["X1", "X2"])
        body = {
            "to": r.choice(["D1|D2|D3", "D3", "D1|D2", "S1|D3"]),
            "move_rules": self.has("heirs") and r.random() < 0.6,
        }
        self.call("drain", "PUT", f"/v1/stores/{store}/drain", body, store=store)
        for _ in range(r.randrange(2, 12)):
            self.rest(r, 1, 3)
            self.call("drain_status", "GET", f"/v1/stores/{store}/drain", store=store)
        self.call("drain_cancel", "DELETE", f"/v1/stores/{store}/drain", store=store)

    def downtime(self, r):
        self.rest(r, 3, 10)
        store = r.choice([store for store in TROUBLED if store != "X2" or "replace_store" not in self.o.also])
        if r.random() < 0.5:
            self.call("downtime", "PUT", f"/v1/stores/{store}/downtime", {}, store=store)
            self.rest(r, 2, 8)
            self.call("downtime_end", "DELETE", f"/v1/stores/{store}/downtime", store=store)
        else:
            switch = "availability_" + r.choice(["read", "write", "delete"])
            self.call("switch", "PUT", f"/rses/{store}", {switch: False}, store=store)
            self.rest(r, 2, 8)
            self.call("switch_end", "PUT", f"/rses/{store}", {switch: True}, store=store)

    def attributes(self, r):
        self.rest(r, 5, 15)
        hot = r.sample(["D1", "D2", "D3"], 3)
        for store, value in zip(hot, ["yes", "yes", "no"]):
            self.call("attribute", "POST", f"/rses/{store}/attr/hot", {"value": value}, store=store)

    def pauses(self, r):
        self.rest(r, 8, 25)
        choice = r.random()
        if choice < 0.3 and not self.o.disaster:
            self.call("deletion_pause", "POST", "/v1/deletion/pause", {})
            self.rest(r, *r.choice([(5, 20), (70, 80)]))  # `quiet_at` is a minute away.
            self.call("deletion_resume", "POST", "/v1/deletion/resume")
        elif choice < 0.6:
            self.call("activity", "PUT", "/v1/activities", {"name": "slow", "paused": True})
            self.rest(r, 5, 12)
            self.call("activity", "PUT", "/v1/activities", {"name": "slow", "paused": False})
        else:
            source, destination = r.sample(TROUBLED, 2)
            self.links.append(f"/v1/links?source={source}&destination={destination}")
            self.call("link", "PUT", "/v1/links", {"source": source, "destination": destination, "off": True})
            self.rest(r, 8, 15)
            self.call("link_end", "DELETE", f"/v1/links?source={source}&destination={destination}")

    def audits(self, r):
        self.rest(r, 2, 6)
        self.call("collect", "POST", f"/v1/audit/{r.choice(list(STORES))}/collect")

    def limit(self, account, where, size):
        route = f"/accounts/{account}/limits/global/{urllib.parse.quote(where, safe='')}"
        self.call("limit", "POST", route, {"bytes": size}, account=account, where=where)

    def quota(self, r):
        """Limits only rise, so that use must always be within the one that is shown."""
        self.rest(r, 2, 5)
        account, where = r.choice(self.tight), r.choice(list(TIGHT))
        self.limits[account][where] += r.randrange(200_000)
        self.limit(account, where, self.limits[account][where])

    def suspensions(self, r):
        """Its orders lapse. The calls of its world get 401 meanwhile."""
        self.rest(r, 10, 25)
        account = r.choice(self.accounts)
        self.call("suspend", "PUT", f"/accounts/{account}", {"status": "SUSPENDED"}, account=account)
        self.rest(r, 0, 2)
        self.call("suspend_end", "PUT", f"/accounts/{account}", {"status": "ACTIVE"}, account=account)
        self.tokens |= self.call("mint", "POST", "/v1/tokens", {"accounts": [account]}, quiet=True)["tokens"]

    def reapply(self, r):
        """Changes nothing that the subscriptions ask, so it must give no second rule."""
        self.rest(r, 10, 25)
        if self.has("subscriptions"):
            self.call("reapply", "PUT", f"/subscriptions/subs/{r.choice('abc')}", {"options": {"retroactive": True}})

    def self_check(self, r):
        self.rest(r, 8, 15)
        self.call("check", "POST", "/v1/check")

    def add_cell(self, r):
        self.stopping.wait(self.o.seconds / 3)
        began = time.time()
        self.note(
            "fault", began, kind="cell add", name=self.lab.k("cell", "add", "--wait", check=False).stdout, role="cell"
        )
        self.stopping.wait()

    def restart(self, r):
        self.rest(r, 40, 70)
        if not self.stopping.is_set():
            began = time.time()
            self.lab.k("down", "--dir", self.lab.dir)
            self.lab.k("up", "--dir", self.lab.dir, "--detach")
            self.note("fault", began, kind="kill", name="all, movers too", role="cluster")

    def rolling(self, r):
        self.rest(r, 10, 20)
        if not self.stopping.is_set():
            began, done = time.time(), self.lab.k("restart", check=False)
            self.note(
                "fault",
                began,
                kind="kill",
                name="all in turn, movers too",
                role="cluster",
                said=done.stderr[-500:],
                code=done.returncode,
            )

    def replace_store(self, r):
        """Drains X2, removes it, and adds the same storage again under the same name."""
        self.rest(r, 10, 20)
        url = next(store["url"] for store in self.call("stores", "GET", "/v1/stores") if store["name"] == "X2")
        self.call("drain", "PUT", "/v1/stores/X2/drain", {"to": "D1|D2|D3|X1", "move_rules": True}, store="X2")
        for _ in range(25):
            time.sleep(1)
            report = self.call("drain_status", "GET", "/v1/stores/X2/drain", store="X2")
            if report["done"] and self.call("remove_store", "DELETE", "/rses/X2", store="X2"):
                self.rest(r, 2, 6)
                grid = f'[stores.X2]\nurl = "{url}"\nkind = "standin"\nsite = "x2site"\ncontinent = "asia"\nsettling = "{SETTLING}s"\n'
                return self.call("add_store", "POST", "/v1/apply", {"grid": grid}, store="X2")
            for group in report["groups"]:
                if group["blocked"] and group["rule"]:
                    self.call("change", "PUT", f"/v1/rules/{group['rule']}", {"locked": False}, rule=group["rule"])
                    self.call("remove", "DELETE", f"/rules/{group['rule']}", {}, rule=group["rule"])
        self.call("drain_cancel", "DELETE", "/v1/stores/X2/drain", store="X2")

    def cell_away(self, r):
        self.rest(r, 25, 50)
        cell, began = r.randrange(self.o.cells), time.time()
        names = [
            row["name"]
            for row in json.loads(self.lab.k("ps", "--json").stdout)
            if row["role"] == "catalogue" and row.get("cell", 0) == cell
        ]
        if not self.stopping.is_set():
            self.lab.k("stop", *names, check=False)
            self.rest(r, 3, 45)
            self.lab.k("start", *names, check=False)
            self.note("fault", began, kind="away", name=f"cell {cell}", role="cell")

    def watch(self, r):
        self.rest(r, 1, 3)
        self.call("stores", "GET", "/v1/stores")
        self.call("quotas", "GET", "/v1/quotas")
        route = r.choice(["/v1/status", "/v1/usage?by=scope", "/v1/held", "/v1/erasures", "/v1/overview/problems", "/v1/lost",
                          "/v1/overview/rules", "/v1/deletion", "/v1/audit", "/v1/usage/traffic", "/v1/activities"])  # fmt: skip
        self.call("view", "GET", route, quiet=True)

    # Clients with one purpose each

    def probe(self, cell):
        """Counts up in one dataset's metadata, and reads it back. Each call is tried once, and needs only that cell and cell 0."""
        did, count = self.probes[cell], iter(range(1, 10**9))

        def step(r):
            for op, method, tail, body in (
                ("probe_write", "POST", "/n", {"value": next(count)}),
                ("probe_read", "GET", "?plugin=ALL", None),
            ):
                began, headers = time.time(), {"X-Rucio-Auth-Token": self.tokens["s0o"]}
                status, answer = self.api.call(
                    method, f"/dids/{path(did)}/meta{tail}", body, timeout=5, headers=headers
                )
                value = body["value"] if body else answer.get("n", 0) if status == 200 else None
                self.note(
                    op, began, cell=cell, status=status, value=value, error=status // 100 != 2 and str(answer)[:200]
                )
            time.sleep(0.25)

        return step

    def late_tries(self, r):
        """An earlier try arrives late. Or a rule or an erasure is asked for again with its id, as a new call."""
        self.rest(r, 0.2, 0.8)
        if self.sent:
            op, method, route, body, who, call = self.sent.pop(r.randrange(max(0, len(self.sent) - 60), len(self.sent)))
            again = op in ("rule", "erase") and r.random() < 0.5
            began, headers = (
                time.time(),
                {"X-Rucio-Auth-Token": self.tokens[who], "X-Kestrel-Try": f"{uuid.uuid4().hex if again else call}/0"},
            )
            status, answer = self.api.call(method, route, body, timeout=15, headers=headers)
            self.note(
                "same_id" if again else "late_try",
                began,
                of=op,
                what=f"{method} {route} {json.dumps(body)}",
                status=status,
                answer=answer,
            )

    def revocations(self, r):
        def use(token, serial, **about):
            did, began = r.choice(self.still.datasets), time.time()
            call = r.choice([("GET", f"/dids/{path(did)}", None), ("POST", "/replicas/list", {"dids": [named(r.choice(self.still.files))]}),
                             ("POST", f"/dids/s0g/r{next(self.serial)}", {"type": "DATASET"})])  # fmt: skip
            self.api.own.line = None  # Any API process.
            status, _ = self.api.call(*call, timeout=15, headers={"X-Rucio-Auth-Token": token})
            self.note("token_use", began, serial=serial, what=f"{call[0]} {call[1]}", status=status, **about)

        self.rest(r, 0.5, 2)
        if not (
            login := self.call("login", "POST", "/v1/login", {"username": "s0g", "password": PASSWORD}, quiet=True)
        ):
            return
        self.tokens["s0g"], serial, how = login["token"], next(self.serial), r.choice(["logout", "revoke", "suspend"])
        for _ in range(3):
            use(login["token"], serial)
        if how == "logout":
            done = self.call("revoke", "POST", "/v1/logout", who="s0g", serial=serial)
        elif how == "revoke":
            done = self.call("revoke", "DELETE", "/v1/tokens/s0g", serial=serial)
        else:
            done = self.call("revoke", "PUT", "/accounts/s0g", {"status": "SUSPENDED"}, serial=serial)
            self.call("revoke_end", "PUT", "/accounts/s0g", {"status": "ACTIVE"})
        self.revoked += [(login["token"], serial)] * bool(done)
        time.sleep(1.05)
        for token, serial in self.revoked[-1:] * 2 + self.revoked[-3:]:
            use(token, serial, revoked=True)

    def newcomers(self, r):
        """A new account gets a small limit. At once its rules, on files of all cells, compete for it."""
        self.rest(r, 2, 6)
        who, files = f"n{next(self.serial)}", r.sample(self.still.files, 6)
        limit = sum(len(content(did)) for did in files[: r.randint(1, 6)]) - r.randrange(2)
        self.call("newcomer", "POST", f"/accounts/{who}", {"type": "USER"})
        self.call(
            "newcomer",
            "POST",
            f"/accounts/{who}/limits/global/{urllib.parse.quote('D1|D2', safe='')}",
            {"bytes": limit},
        )
        self.tokens |= self.call("mint", "POST", "/v1/tokens", {"accounts": [who]}, quiet=True)["tokens"]

        def ask(did):
            request = {"did": did, "where": "D1" if len(content(did)) % 2 else "D2", "id": uuid.uuid4().hex}
            return self.call("compete", "POST", "/v1/rules", {"rules": [request]}, who=who)

        with ThreadPoolExecutor(6) as pool:
            began, answers = time.time(), [answer and answer[0] for answer in pool.map(ask, files)]
        self.note("competition", began, account=who, limit=limit, files=files, answers=answers)
        for answer in answers:
            if answer and not answer["error"]:
                self.call("remove", "DELETE", f"/rules/{answer['id']}", {}, who=who, rule=answer["id"])

    def commands(self, r):
        """Uploads by the real commands, repeated until they succeed. Then at once what they have left, and a download."""
        self.rest(r, 1, 3)
        top, dataset = self.folder / "user", f"s0o:d{next(self.still.serial)}.{self.o.seed}"
        top.mkdir(exist_ok=True)
        (top / "rucio.cfg").write_text(f"[client]\nrucio_host = {self.lab.url}\nauth_host = {self.lab.url}\nauth_type = userpass\n"
                                       f"account = s0o\nusername = s0o\npassword = {PASSWORD}\nca_cert = {self.lab.ca}\n")  # fmt: skip
        names = [f"f{next(self.still.serial)}.{self.o.seed}" for _ in range(3)]
        dids, store = [f"s0o:{name}" for name in names], r.choice(["D1", "D2", "D3", "S1"])
        for name, did in zip(names, dids):
            (top / name).write_bytes(content(did))

        def command(op, *words):
            began, env = (
                time.time(),
                os.environ | {"KESTREL_DIR": str(top), "RUCIO_CONFIG": str(top / "rucio.cfg"), "TMPDIR": str(top)},
            )
            ended = subprocess.run(
                ["timeout", "150", *words], env=env, cwd=top, stdin=subprocess.DEVNULL, capture_output=True, text=True
            )
            got = {
                f"s0o:{file.name}": adler(file.read_bytes()) for file in (top / "got").rglob("*") if file.name in names
            }
            nothing_left = (
                "File already exists on RSE" in ended.stderr and ended.returncode == 79
            )  # Rucio's client, if it sent no file.
            if nothing_left:
                found = self.call("view", "POST", "/replicas/list", {"dids": [named(dataset)]}, quiet=True) or ()
                nothing_left = {one["name"] for one in found if one["rses"]} == set(names)
            self.note(
                op,
                began,
                words=words,
                code=ended.returncode,
                nothing_left=nothing_left,
                said=ended.stderr[-1500:],
                did=dataset,
                dids=dids,
                store=store,
                got=got,
            )
            return ended.returncode == 0 or nothing_left

        words = r.choice([("kestrel", "upload", *names, "--to", store, "--dataset", dataset),
                          ("rucio", "--legacy", "upload", "--rse", store, "--scope", "s0o", dataset, *names),
                          ("rucio", "--legacy", "upload", "--register-after-upload", "--rse", store, "--scope", "s0o", dataset, *names)])  # fmt: skip
        self.uploaded.append((dataset, dids))
        if any(command("command_upload", *words) or time.sleep(3) for _ in range(2 if store == "S1" else 15)):
            self.call("members", "GET", f"/dids/{path(dataset)}/dids", did=dataset)
            self.call("rules_on", "GET", f"/dids/{path(dataset)}/rules", did=dataset, uploaded=True)
            fetches = (
                ("kestrel", "download", dataset, "--to", "got"),
                ("rucio", "--legacy", "download", dataset, "--dir", "got"),
            )
            command("command_download", *r.choice(fetches))

    def bystanders(self, r):
        """An upload and a rule that need only one cell, cell 0 and two healthy stores."""
        self.rest(r, 1, 3)
        cell, began, rule = r.randrange(self.o.cells), time.time(), uuid.uuid4().hex
        dataset, did = name_in(cell, "s0o:dby", self.o.cells), name_in(cell, "s0o:f999999.", self.o.cells)
        self.call("make", "POST", f"/dids/{path(dataset)}", {"type": "DATASET"}, who="s0o", did=dataset)
        self.uploaded.append((dataset, [did]))
        World(self, "s0").send(r, "s0o", "H1", dataset, [did])
        self.call(
            "rule",
            "POST",
            "/v1/rules",
            {"rules": [{"did": dataset, "where": "H2", "copies": 1, "id": rule}], "dry_run": False},
            who="s0o",
            rule=rule,
        )
        history = lambda: self.call("view", "GET", f"/v1/history/{path(dataset)}?files=false", quiet=True) or ()
        until(lambda: any(event["kind"] == "rule.ok" for event in history()), 120)
        self.note("bystander", began, cell=cell, rule=rule)

    def dark(self, r):
        """Files that nobody registers, or only when they are about to be cleaned up."""
        self.rest(r, 2, 4)
        self.call("collect", "POST", "/v1/audit/D3/collect", store="D3")
        if held := self.call("view", "GET", "/v1/audit/D3/dark?state=held", quiet=True):
            self.call("approve", "POST", "/v1/audit/D3/approve", {"files": len(held)}, store="D3")
        name = f"f{next(self.still.serial)}.{self.o.seed}"
        did, where = f"s0o:{name}", f"s0o/site/{name}.dat"
        (file := self.lab.dir / "stores/D3/files" / where).parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(content(did))
        self.note("planted", did=did, store="D3", path=where, dark=True)
        self.darks.append((time.time() + r.uniform(18, 45), did, where))
        for one in [one for one in self.darks if one[0] < time.time()]:
            self.darks.remove(one)
            files = [
                {
                    "did": one[1],
                    "path": one[2],
                    "bytes": len(content(one[1])),
                    "adler32": adler(content(one[1])),
                    "dataset": self.late,
                }
            ]
            self.call(
                "register",
                "POST",
                "/v1/registrations",
                {"store": "D3", "files": files, "account": "s0o"},
                did=self.late,
            )
            self.registered.append(one[1])

    # Faults

    def rows(self):
        return [row for row in json.loads(self.lab.k("ps", "--json").stdout) if row["pid"]]

    def hit_a_node(self, r):
        """One node's PostgreSQL, Patroni, etcd and watchdog. Or those of that number in every cell, as if they shared a machine."""
        rows = self.rows()
        nodes = [row for row in rows if row["role"] == "catalogue"]
        name = r.choice(nodes + [row for row in nodes if row.get("primary")] * 4)["name"]
        wide = r.random() < 0.3
        rows = [row for row in rows if (name[-11:] in row["name"] if wide else row["name"].startswith(name))]
        pids, began = [row["pid"] for row in rows], time.time()
        kind = r.choice(["kill", "pause", "stop"] + ["cut"] * 2 * cuts.inside())
        if kind == "kill":
            signal_all(cuts.family(pids), signal.SIGKILL)
        elif kind == "pause":
            signal_all(pids, signal.SIGSTOP)
            signal_all(pids := cuts.family(pids), signal.SIGSTOP)
            self.rest(r, 2, 14)
            signal_all(pids, signal.SIGCONT)
        elif kind == "cut":
            with cuts.cut(pids):
                self.rest(r, 2, 14)
        else:
            names = [row["name"] for row in rows if row["role"] == "catalogue"]
            self.lab.k("stop", *names, check=False)
            self.rest(r, 1, 8)
            self.lab.k("start", *names, check=False)
        self.note("fault", began, kind=kind, name=f"every {name[-11:]}" if wide else name, role="catalogue")

    def mended(self):
        """One node at a time may fail, so the next fault waits for both standbys of every cell."""

        def whole():
            status, text = self.api.call("GET", "/metrics", timeout=10)
            counts = [
                float(line.split()[1])
                for line in str(text).splitlines()
                if line.startswith(("kestrel_cell_standbys", "kestrel_catalogue_standbys"))
            ]
            return (status == 200 and len(counts) >= self.o.cells and min(counts) >= 2) or time.sleep(1)

        began = time.time()
        time.sleep(5)
        self.note("mended", began, whole=bool(until(whole, 150)))

    def cut_a_daemon(self, r):
        """From one cell, from all cells, or from the stores."""
        self.rest(r, 4, 12)
        rows = self.rows()
        row = r.choice(
            [row for row in rows if row["role"] in DAEMONS]
            + [row for row in rows if row["role"] in ("api", "registrar", "steward")]
        )
        prefix = r.choice(["catalogue", *(f"cell{cell}-" for cell in range(1, self.o.cells)), "", "stores"])
        peers = [
            one["pid"]
            for one in rows
            if (
                one["role"] == "store"
                if prefix == "stores"
                else one["role"] == "catalogue" and one["name"].startswith(prefix)
            )
        ]
        began, ports = time.time(), {port for port, peer in cuts.sockets(peers) if not peer}
        if ports and not self.stopping.is_set():
            with cuts.cut([row["pid"]], ports):
                self.rest(r, 1, r.choice([5, 12, 25]))
            self.note("fault", began, kind="cut", name=row["name"], role=row["role"], peers=prefix or "all cells")

    def hit(self, r, roles):
        rows = [row for row in json.loads(self.lab.k("ps", "--json").stdout) if row["role"] in roles and row["pid"]]
        rows += [row for row in rows if row.get("primary") or row["role"] == "api"] * 3
        row, kind, began = r.choice(rows), r.choice(["kill", "pause"]), time.time()
        pids = [row["pid"]]
        try:
            if kind == "kill":
                os.kill(pids[0], signal.SIGKILL)
            else:
                os.kill(pids[0], signal.SIGSTOP)
                if row["role"] == "catalogue":
                    pids += map(int, Path(f"/proc/{pids[0]}/task/{pids[0]}/children").read_text().split())
                signal_all(pids, signal.SIGSTOP)
                self.rest(r, 0.5, r.choice([2, 5, 12]))
        except (ProcessLookupError, FileNotFoundError):
            pass
        finally:
            if kind == "pause":
                signal_all(pids, signal.SIGCONT)
        self.note("fault", began, kind=kind, name=row["name"], role=row["role"])

    def hit_a_daemon(self, r):
        self.rest(r, 1, 5)
        self.hit(r, DAEMONS)

    def hit_the_catalogue(self, r):
        self.rest(r, *((3, 10) if self.o.ha else (12, 25)))
        with self.nodes:
            if not self.stopping.is_set() and not self.crisis.is_set():
                self.hit_a_node(r) if self.o.ha and r.random() < 0.8 else self.hit(r, {"catalogue"})
                if self.o.ha:
                    self.mended()

    def hit_a_store(self, r):
        self.rest(r, 4, 12)
        if self.crisis.is_set():
            return
        store, began = r.choice([store for store in TROUBLED if store != "S1"]), time.time()
        kind = r.choice(
            [
                "down",
                "hang",
                "busy",
                "unmounted",
                "corrupt",
                "slow",
                "bare",
                "dead-disks",
                "tape-api-down" if store[0] == "T" else "down",
            ]
        )
        self.lab.k("fault", store, kind, check=False)
        self.rest(r, 1, 30 if self.o.faults == "stores" else 6)
        self.lab.k("fault", store, "ok")
        self.note("fault", began, kind=kind, name=store, role="store")

    # The run

    def start(self):
        options = ["--ha"] * self.o.ha + ["--set", "standin.stores_per_process=5", "--set", "processes.api=2"]
        options += ["--set", "processes.registrar=1", "--set", "standin.sync=false"]
        if self.o.cells > 1:
            options += ["--cells", self.o.cells, "--set", f"cells.births={self.o.births}"]
        if self.o.disaster in ("lost-cell", "rewind"):
            options += ["--set", f"backup.to={self.folder / 'backup'}"]
        self.lab = Lab(self.grid(), options, self.folder / "cluster")
        self.lab.preload = self.prepare_harms()
        self.lab.start()
        self.start_helpers(self.store_terms("S1"))
        self.zero = time.time()
        self.api, self.cursor = self.lab.root, "start"
        self.tokens = self.api.ok("POST", "/v1/tokens", {"accounts": [*self.accounts, "s0o", "root"]})["tokens"]
        self.limits = {account: dict(TIGHT) for account in self.tight}
        self.note("start", options=vars(self.o), tight=self.tight)
        self.receive()
        self.probes = [name_in(cell, "s0o:dprobe", self.o.cells) for cell in range(self.o.cells)]
        self.late, self.darks, self.registered, self.uploaded = "s0o:dlate", [], [], []
        for did in *self.probes, self.late, "s0o:dstill":
            self.call("make", "POST", f"/dids/{path(did)}", {"type": "DATASET"}, who="s0o", did=did)
            self.still.datasets.append(did)
        self.still.send(
            random, "s0o", "D1", "s0o:dstill", [f"s0o:f{next(self.still.serial)}.{self.o.seed}" for _ in range(12)]
        )
        for name, (where, copies) in SUBSCRIPTIONS.items() if self.has("subscriptions") else ():
            terms = {"filter": {"stream": [name]}, "replication_rules": [{"copies": copies, "rse_expression": where}]}
            self.api.ok("POST", f"/subscriptions/subs/{name}", {"options": terms})

    def work(self):
        follower = self.loop(self.follow, "feed", self.over)
        steps = [
            getattr(self, name)
            for name in [
                "rebalance",
                "drain",
                "downtime",
                "attributes",
                "pauses",
                "audits",
                "quota",
                "watch",
                "suspensions",
                "reapply",
                "self_check",
                "late_tries",
                "revocations",
                "newcomers",
                "dark",
                "commands",
                "bystanders",
                "timers",
                "campaigns",
            ]
            if self.has(name)
        ]
        steps += [getattr(self, name) for name in self.o.also] + [self.disaster] * bool(self.o.disaster)
        light = [self.hit_a_daemon] + [self.cut_a_daemon] * cuts.inside()
        steps += {"none": [], "light": light, "nodes": [self.hit_the_catalogue], "stores": [self.hit_a_store, self.hit_the_bucket],
                  "all": [*light, self.hit_the_catalogue, self.hit_a_store, self.hit_the_bucket]}[self.o.faults]  # fmt: skip
        steps += [self.probe(cell) for cell in range(self.o.cells)]
        steps += [world.step for world in self.worlds for _ in range(1 if world.name[0] == "t" else 3)]
        threads = [self.loop(step, number) for number, step in enumerate(steps)]
        if self.o.disaster:
            self.survived.wait()
            if self.failure:
                raise self.failure
        time.sleep(self.o.seconds * (0.35 if self.o.disaster else 1))
        self.stopping.set()
        for thread in threads:
            thread.join()
        self.note("calm")
        self.still.files += self.registered + [did for _, dids in self.uploaded for did in dids]
        self.still.datasets += [dataset for dataset, _ in self.uploaded]
        self.worlds.append(self.still)
        self.accounts.append("s0o")
        self.call("check", "POST", "/v1/check")
        self.lift_obstacles()
        for did, store in self.cut_short:
            self.call("suspect", "POST", "/v1/suspects", {"replicas": [{"did": did, "store": store}]}, quiet=True)
        self.come_to_rest()
        self.over.set()
        follower.join()
        self.census()

    def lift_obstacles(self):
        for account in self.tight:
            for where in TIGHT:
                self.limit(account, where, PLENTY)
        for store in "D1", "D2", "D3":  # A rule may want two hot stores and exclude a third.
            self.call("attribute", "POST", f"/rses/{store}/attr/hot", {"value": "yes"}, store=store)
        self.call(
            "capacity",
            "POST",
            "/v1/apply",
            {"grid": "".join(f'[stores.{store}]\ncapacity = "1GB"\n' for store in ("SMALL", "CACHE", "S1"))},
        )
        for rule in self.call("rules", "GET", "/rules/", quiet=True):
            if rule["paused"] or rule["locked"]:
                self.call(
                    "change", "PUT", f"/v1/rules/{rule['id']}", {"paused": False, "locked": False}, rule=rule["id"]
                )
        if self.o.final_drain:
            self.call(
                "drain", "PUT", "/v1/stores/X1/drain", {"to": "D1|D2|D3|X2|SMALL", "move_rules": True}, store="X1"
            )

    def unrest(self):
        ask = lambda route: self.call("view", "GET", route, quiet=True)
        status = ask("/v1/status")
        signs = {
            "rules": sum(rule["state"] != "OK" or bool(rule["expires_at"]) for rule in ask("/rules/")),
            "queues": sum(
                queue["files"] for queue in status["queues"] if queue["job"] != "reap"
            ),  # Tape kept for an undo stays there.
            "erasures": sum(one["stage"] != "waiting" for one in ask("/v1/erasures")),
            "coming or going": sum((store["used_bytes"] or 0) - (store["bytes"] or 0) for store in status["stores"]),
            "subscriptions": sum(one["waiting"] for one in ask("/subscriptions/")),
        }
        signs["drain"] = self.o.final_drain and not ask("/v1/stores/X1/drain")["done"]
        for lost in ask("/v1/lost") + ask(
            "/v1/lost?written_off=true"
        ):  # Only after our own damage, which the checker verifies.
            world = next(world for world in self.worlds if lost["did"].split(":")[0] in world.accounts)
            self.note("sent_again", did=lost["did"])
            world.send(random, lost["owner"], "D1", None, [lost["did"]])
        return {sign: count for sign, count in signs.items() if count}

    def come_to_rest(self):
        began, calm, same, before = time.time(), 0, 0, None
        while calm < 5 and time.time() < began + self.o.rest and same < 20:
            signs = self.unrest()
            calm, same, before = 0 if signs else calm + 1, same + 1 if signs == before else 0, signs
            time.sleep(3)
        self.note("rested", began, signs=signs)
        rested = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
        counted = lambda by: self.call("view", "GET", f"/v1/usage?by={by}", quiet=True)["counted_at"]
        until(lambda: min(map(counted, ["store", "account", "scope"])) > rested, 60)
        print(f"at rest after {time.time() - began:.0f} s: {signs}", flush=True)

    def census(self):
        ask = lambda route, body=None: self.call("view", "POST" if body else "GET", route, body, quiet=True)
        pool, began = ThreadPoolExecutor(6), time.time()
        while self.follow():
            pass
        rules = ask("/rules/")
        locks = dict(pool.map(lambda rule: (rule["id"], ask(f"/rules/{rule['id']}/locks")), rules))
        progress = ask("/v1/rules/progress", {"ids": [rule["id"] for rule in rules]})
        why = {rule["id"]: ask(f"/v1/rules/{rule['id']}/explanation") for rule in rules if rule["state"] != "OK"}

        def collection(did):
            routes = {"info": "/dids/{}?dynamic_depth=FILE", "members": "/dids/{}/dids", "files": "/dids/{}/files",
                      "meta": "/dids/{}/meta", "stores": "/v1/collections/{}/stores"}  # fmt: skip
            return did, {key: ask(route.format(path(did))) for key, route in routes.items()}

        def file(did):
            found = ask("/replicas/list", {"dids": [named(did)], "all_states": True, "resolve_parents": True})
            return did, found[0] if found else None

        collections = dict(
            pool.map(collection, sorted(self.spared) + [did for w in self.worlds for did in w.datasets + w.containers])
        )
        files = dict(pool.map(file, [did for world in self.worlds for did in world.files]))
        routes = ["quotas", "held", "stores", "status", "erasures", "lost", "webhooks", "audit", "usage/traffic"]
        views = {
            route: ask(f"/v1/{route}")
            for route in routes + [f"usage?by={by}&limit=100" for by in ("store", "account", "scope")]
        }
        views["activities"] = ask("/v1/usage/traffic?by=activity")
        views["subscriptions"], views["check"] = (
            ask("/subscriptions/"),
            self.call("view", "POST", "/v1/check", quiet=True),
        )
        views["held/files"] = [one for account in self.accounts for one in ask(f"/v1/held/files?account={account}")]
        views["drain"] = self.o.final_drain and ask("/v1/stores/X1/drain")
        views["rebalances"] = {store: ask(f"/v1/stores/{store}/rebalance") for store in STORES}
        views["losses"] = {store: ask(f"/v1/audit/{store}/losses") for store in STORES}
        views["bucket"] = self.bucket.ask("list")
        found = {"S1": views["bucket"].pop("found")}
        self.note(
            "store_log", store="S1", lines=[json.loads(line) for line in (self.folder / "bucket/log.jsonl").open()]
        )
        for store in STORES.keys() - {"S1"}:
            top = self.lab.dir / "stores" / store
            every = [one for one in (top / "files").rglob("*") if one.is_file()]
            found[store] = {
                str(one.relative_to(top / "files")): adler(one.read_bytes()) for one in every if one.exists()
            }
            self.note(
                "store_log", store=store, lines=[json.loads(line) for line in next(top.rglob("log.jsonl")).open()]
            )
        again, cursor, more = [], "start", True
        while more:
            page = ask(f"/v1/events?after={urllib.parse.quote(cursor)}&limit=1000")
            again, cursor, more = again + [event["id"] for event in page["events"]], page["cursor"], page["more"]
        while self.follow():
            pass
        self.note("census", began, rules=rules, locks=locks, progress=progress, why=why, collections=collections,
                  files=files, views=views, found=found, feed=again)  # fmt: skip
        errors = [line[:3000] for log in (self.lab.dir / "logs").glob("*.log") for line in log.open(errors="replace")
                  if line.startswith('{"time') and ('"error"' in line[:80].lower() or "Traceback" in line)]  # fmt: skip
        secret = lambda log: "be-shown-anywhere" in log.read_text(errors="replace")
        self.note(
            "logged", errors=errors, secrets=[log.name for log in (self.lab.dir / "logs").glob("*.log") if secret(log)]
        )


class World:
    """Knows only which names it has made, and works on the latest. The older ones must come right unaided."""

    WEIGHTS = dict(dataset=5, container=2, upload=14, again=2, attach=7, nest=5, detach=5, close=3, rule=11, change=10,
                   remove=5, erase=4, undo=3, held=1, metadata=2, damage=1, progress=12, listing=10, lookup=6, complete=3,
                   bulk=2, attachments=2, monotonic=0.4, lifetime=1, unlist=2, register=2, destroy=0.7, reduce=1.5, history=1,
                   intrude=1)  # fmt: skip

    def __init__(self, run, name):
        self.run, self.name, self.accounts = run, name, [f"{name}o", f"{name}g"]
        self.datasets, self.containers, self.files, self.rules, self.erased, self.pairs = [], [], [], [], [], []
        self.serial, self.damaged, self.destroyed = iter(range(10**9)), set(), []
        self.weights = {op: weight for op, weight in self.WEIGHTS.items() if run.has(op)}

    def step(self, r):
        [op] = r.choices(list(self.weights), list(self.weights.values()))
        op = (
            "dataset"
            if not self.datasets
            else "container"
            if not self.containers
            else "upload"
            if not self.files
            else op
        )
        getattr(self, op)(r)
        time.sleep(r.uniform(0, self.run.o.think))

    def call(self, op, method, route, body=None, **about):
        """The second tame world uses Rucio's client wherever that can say the same."""
        stock = self.name == "t1" and about.get("who") in self.accounts and self.run.has("stock")
        if words := stock and in_rucios_words(op, body, about):
            return self.run.by_stock_client(words, op, method, route, body, world=self.name, **about)
        return self.run.call(op, method, route, body, world=self.name, **about)

    def somebody(self, r):
        return self.accounts[self.run.has("guests") and r.random() < 0.2]

    def pick(self, r, datasets=1, containers=0, files=0):
        [among] = r.choices([self.datasets[-5:], self.containers[-3:], self.files[-20:]], [datasets, containers, files])
        return r.choice(among)

    def make(self, r, kind, among):
        who = self.somebody(r)
        did, body = f"{who}:{kind[0].lower()}{next(self.serial)}.{self.run.o.seed}", {"type": kind}
        if r.random() < 0.25:
            body["meta"] = {"stream": r.choice("abc")}
        if self.run.has("erase") and r.random() < 0.08:
            body["lifetime"] = r.randrange(5, 25)
        if self.call("make", "POST", f"/dids/{path(did)}", body, who=who, did=did):
            among.append(did)

    def dataset(self, r):
        self.make(r, "DATASET", self.datasets)

    def container(self, r):
        self.make(r, "CONTAINER", self.containers)

    def send(self, r, who, store, dataset, dids, spoil=False):
        files = [{"did": did, "bytes": len(content(did)), "adler32": adler(content(did))} for did in dids]
        tickets = self.call(
            "start_upload", "POST", "/v1/uploads", {"store": store, "dataset": dataset, "files": files}, who=who
        )
        attempts, written, states = {}, True, None
        for ticket in tickets or ():
            did = ticket["did"]
            if ticket["error"]:
                continue
            if did not in self.files:
                self.files.append(did)
            if dataset:
                self.pairs.append((dataset, did))
            if ticket["url"]:
                began, data = time.time(), content(did)[::-1] if spoil else content(did)
                status, _ = self.run.at_store("PUT", ticket["url"], data)
                url = ticket["url"].split("?")[0] + ".part" * (
                    "partNumber=" in ticket["url"]
                )  # A part is not the object.
                self.run.note("put", began, did=did, store=store, url=url, status=status, spoilt=spoil)
                written &= 200 <= status < 300
            if ticket["attempt"]:
                attempts[ticket["attempt"]] = did
        for _ in range(3):
            if attempts:
                body = {"attempts": list(attempts), "written": written}
                states = self.call(
                    "finish_upload",
                    "POST",
                    "/v1/uploads/finish",
                    body,
                    who=who,
                    dids=list(attempts.values()),
                    store=store,
                )
                attempts = {
                    one["attempt"]: attempts[one["attempt"]] for one in states or () if one["state"] == "pending"
                }
        for ticket in tickets if tickets and store == "S1" and written and not attempts and states else ():
            if ticket["url"] and any(
                one["attempt"] == ticket["attempt"] and one["state"] == "available" for one in states
            ):
                status, _ = self.run.at_store("PUT", ticket["url"], content(ticket["did"])[::-1])
                self.run.note("late_put", did=ticket["did"], status=status)

    def upload(self, r):
        dataset = self.pick(r)
        who = dataset.split(":")[0]
        dids = [f"{who}:f{next(self.serial)}.{self.run.o.seed}" for _ in range(r.randrange(1, 5))]
        store = r.choice(
            ["D1", "D2", "D3", "X1", "X2", "D1", "D2", "D3", "X1", "X2", "SMALL", "CACHE", "T1", "S1", "S1"]
        )
        self.send(
            r, who, store, dataset if r.random() < 0.93 else None, dids, self.run.has("spoil") and r.random() < 0.03
        )

    def again(self, r):
        did = self.pick(r, 0, 0, 1)
        self.send(r, did.split(":")[0], r.choice(list(STORES)), None, [did])

    def link(self, op, parent, members):
        method, body = "POST" if op == "attach" else "DELETE", {"dids": list(map(named, members))}
        done = self.call(
            op, method, f"/dids/{path(parent)}/dids", body, who=parent.split(":")[0], did=parent, members=members
        )
        if done and op == "attach":
            self.pairs += [(parent, member) for member in members]

    def attach(self, r):
        self.link("attach", self.pick(r), sorted({self.pick(r, 0, 0, 1) for _ in range(r.randrange(1, 4))}))

    def nest(self, r):
        self.link("attach", self.pick(r, 0, 1), [self.pick(r, 5, 1)])

    def detach(self, r):
        if self.pairs:
            parent, member = r.choice(self.pairs[-25:])
            self.link("detach", parent, [member])

    def close(self, r):
        did = self.pick(r, 3, 1)
        self.call(
            "close", "PUT", f"/dids/{path(did)}/status", {"open": r.random() < 0.3}, who=did.split(":")[0], did=did
        )

    def terms(self, r):
        if self.run.has("sentences") and r.random() < 0.2:
            return {
                "sentence": r.choice(
                    [text for text, (_, erases) in SENTENCES.items() if self.run.has("erase") or not erases]
                )
            }
        where, most = r.choice(WHERE)
        return {"where": where, "copies": r.randint(1, most)}

    def rule(self, r):
        who, request = (
            self.somebody(r),
            {"did": self.pick(r, 6, 3, 1), "id": uuid.UUID(int=r.getrandbits(128)).hex} | self.terms(r),
        )
        options = {
            "grouping": r.choice(["ALL", "NONE"]),
            "purge": True,
            "activity": "slow",
            "meta": {"n": r.randrange(1000)},
        }
        request |= {key: value for key, value in options.items() if r.random() < 0.25}
        if "where" in request and r.random() < 0.3:
            request["lifetime"] = f"{r.randrange(3, 25)}s"
        if r.random() < 0.05:
            request["locked"] = True
        dry = r.random() < 0.05
        answer = self.call(
            "rule", "POST", "/v1/rules", {"rules": [request], "dry_run": dry}, who=who, rule=request["id"]
        )
        if answer and not answer[0]["error"] and not dry:
            self.rules.append((request["id"], who))

    def change(self, r):
        if self.rules:
            rule, who = r.choice(self.rules[-8:])
            body = r.choice([
                self.terms(r), self.terms(r), self.terms(r), {"copies": r.randint(1, 3)}, {"paused": r.random() < 0.5},
                {"grouping": r.choice(["ALL", "NONE", "DATASET"])}, {"lifetime": r.choice([None, "6s", "20s"])},
                {"locked": r.random() < 0.3}, {"account": r.choice(self.accounts)}, self.terms(r) | {"dry_run": True},
            ])  # fmt: skip
            who = "root" if "account" in body else who
            if self.call("change", "PUT", f"/v1/rules/{rule}", body, who=who, rule=rule) and "account" in body:
                self.rules = [(one, body["account"] if one == rule else owner) for one, owner in self.rules]

    def remove(self, r):
        if self.rules:
            rule, who = r.choice(self.rules[-8:])
            self.call("remove", "DELETE", f"/rules/{rule}", {}, who=who, rule=rule)

    def erase(self, r):
        did = self.pick(r, 6, 1, 3)
        route = f"/v1/erasures/{path(did)}?id={uuid.UUID(int=r.getrandbits(128)).hex}"
        if self.call("erase", "POST", route, who=did.split(":")[0], did=did):
            self.erased.append(did)

    def undo(self, r):
        if self.erased:
            did = r.choice(self.erased[-3:])
            self.call("undo", "DELETE", f"/v1/erasures/{path(did)}", who=did.split(":")[0], did=did)

    def held(self, r):
        if self.run.has("erase"):
            did = self.pick(r, 0, 0, 1)
            who = did.split(":")[0]
            body = {"account": who, "pattern": did.split(".")[0][:-1] + "*"}
            self.call("held_erase", "POST", "/v1/held/erase", body, who=who)
            if r.random() < 0.6:
                self.call("held_undo", "POST", "/v1/held/undo", body, who=who)

    def metadata(self, r):
        did, who = self.pick(r, 3, 1), self.accounts[0]
        self.call(
            "metadata",
            "POST",
            f"/dids/{path(did)}/meta/stream",
            {"value": r.choice("abcde")},
            who=did.split(":")[0],
            did=did,
        )
        stream = r.choice("abcde")
        filters = urllib.parse.quote(json.dumps([{"stream": stream}]))
        self.call("search", "GET", f"/dids/{who}/dids/search?type=collection&filters={filters}", who=who, stream=stream)

    def damage(self, r):
        """Takes one replica of a file that has several, once for each file, and reports it."""
        did = self.pick(r, 0, 0, 1)
        found = self.call("lookup", "POST", "/replicas/list", {"dids": [named(did)]}, did=did)
        if found and len(found[0]["rses"]) > 1 and did not in self.damaged:
            self.damaged.add(did)
            store = r.choice(sorted(found[0]["rses"]))
            if urls := found[0]["rses"][store]:
                where = urllib.parse.unquote(urls[0].split("/data/")[1])
                self.run.note("damaged", did=did, store=store, path=where)
                self.run.take(store, where)
                self.call("suspect", "POST", "/v1/suspects", {"replicas": [{"did": did, "store": store}]})

    def bulk(self, r):
        """Collections that are born with members and rules, in one call."""
        who, items = self.accounts[0], []
        for kind in r.choices(["DATASET", "CONTAINER"], [3, 1], k=2):
            members = sorted({self.pick(r, 0, 0, 1) if kind == "DATASET" else self.pick(r) for _ in range(3)})
            where, most = r.choice(WHERE)
            rules = [{"rse_expression": where, "copies": r.randint(1, most)}][: r.randrange(2)]
            did = f"{who}:{kind[0].lower()}{next(self.serial)}.{self.run.o.seed}"
            items.append((did, members, named(did) | {"type": kind, "dids": list(map(named, members)), "rules": rules}))
        pairs = [(did, member) for did, members, _ in items for member in members]
        if self.call("attach_many", "POST", "/dids", [item for _, _, item in items], who=who, pairs=pairs):
            self.pairs += pairs
            for did, _, item in items:
                (self.datasets if item["type"] == "DATASET" else self.containers).append(did)

    def attachments(self, r):
        pairs = sorted({(self.pick(r), self.pick(r, 0, 0, 1)) for _ in range(2)} | {(self.pick(r, 0, 1), self.pick(r))})
        body = {
            "attachments": [named(parent) | {"dids": [named(member)]} for parent, member in pairs],
            "ignore_duplicate": True,
        }
        if self.call("attach_many", "POST", "/dids/attachments", body, pairs=pairs):
            self.pairs += pairs

    def monotonic(self, r):
        did = self.pick(r, 2, 1)
        self.call("monotonic", "PUT", f"/dids/{path(did)}/status", {"monotonic": True}, who=did.split(":")[0], did=did)

    def lifetime(self, r):
        did, body = self.pick(r, 4, 1, 1), {"value": r.choice([None, 5, 15])}
        if self.run.has("erase") and self.call(
            "lifetime", "POST", f"/dids/{path(did)}/meta/lifetime", body, who=did.split(":")[0], did=did
        ):
            self.erased.append(did)

    def unlist(self, r):
        """Ways to give up a replica whose bytes are good. None may lose the file."""
        did = self.pick(r, 0, 0, 1)
        found = self.call("lookup", "POST", "/replicas/list", {"dids": [named(did)]}, did=did)
        if found and found[0]["pfns"]:
            url, where = r.choice(sorted(found[0]["pfns"].items()))
            store, soon = where["rse"], time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 8))
            method, route, body = r.choice([
                ("POST", "/replicas/tombstone", {"replicas": [named(did) | {"rse": store}]}),
                ("DELETE", "/replicas", {"rse": store, "files": [named(did)]}),
                ("POST", "/replicas/bad", {"replicas": [named(did) | {"rse": store}], "reason": "a test"}),
                ("POST", f"/v1/audit/{store}/declare-lost", {"names": [did], "reason": "a test"}),
                ("POST", "/replicas/bad/pfns", {"pfns": [url], "reason": "a test", "state": "TEMPORARY_UNAVAILABLE", "expires_at": soon}),
            ])  # fmt: skip
            self.call("unlist", method, route, body, did=did, store=store)

    def register(self, r):
        dataset, store = self.pick(r), r.choice(["D1", "D2", "D3", "X1", "X2"])
        who, files = dataset.split(":")[0], []
        for name in [f"f{next(self.serial)}.{self.run.o.seed}" for _ in range(r.randrange(1, 4))]:
            did, where = f"{who}:{name}", f"{who}/site/{name}.dat"
            file = self.run.lab.dir / "stores" / store / "files" / where
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(data := content(did))
            self.run.note("planted", did=did, store=store, path=where)
            files.append({"did": did, "path": where, "bytes": len(data), "adler32": adler(data), "dataset": dataset})
        answer = self.call(
            "register", "POST", "/v1/registrations", {"store": store, "files": files, "account": who}, did=dataset
        )
        self.files += [file["did"] for file in files]
        self.pairs += [(dataset, one["did"]) for one in answer or () if not one["error"]]

    def destroy(self, r):
        """Takes all of a file's bytes. An earlier such file is written off, or uploaded again."""
        if self.destroyed and r.random() < 0.6:
            did = r.choice(self.destroyed[-2:])
            if r.random() < 0.6:
                self.call("write_off", "POST", "/v1/lost/write-off", {"dids": [did]}, did=did)
            else:
                self.send(r, did.split(":")[0], r.choice(["D1", "D3", "X1"]), None, [did])
            return
        did = self.pick(r, 0, 0, 1)
        found = self.call("lookup", "POST", "/replicas/list", {"dids": [named(did)]}, did=did)
        for url, where in found[0]["pfns"].items() if found else ():
            self.run.note(
                "damaged",
                did=did,
                store=where["rse"],
                path=(place := urllib.parse.unquote(url.split("/data/")[1])),
                wholly=True,
            )
            self.run.take(where["rse"], place)
            self.call("suspect", "POST", "/v1/suspects", {"replicas": [{"did": did, "store": where["rse"]}]})
            self.destroyed.append(did)

    def reduce(self, r):
        if self.rules:
            rule, who = r.choice(self.rules[-8:])
            body = {"copies": r.randint(1, 2), "exclude_expression": r.choice([None, "D1", "X1", "D3"])}
            self.call("change", "POST", f"/rules/{rule}/reduce", body, who=who, rule=rule)

    def intrude(self, r):
        did, who = (
            self.pick(r, 3, 1),
            r.choice([account for account in self.run.accounts if account not in self.accounts]),
        )
        calls = [("POST", f"/v1/erasures/{path(did)}", None), ("DELETE", f"/v1/erasures/{path(did)}", None),
                 ("PUT", f"/dids/{path(did)}/status", {"open": False}), ("POST", f"/dids/{path(did)}/meta/stream", {"value": "a"}),
                 ("POST", f"/dids/{path(did)}/dids", {"dids": [named(self.pick(r, 1, 0, 1))]})]  # fmt: skip
        for parent, member in self.pairs[-1:]:
            calls.append(("DELETE", f"/dids/{path(parent)}/dids", {"dids": [named(member)]}))
        for rule, _ in self.rules[-1:]:
            calls += [("DELETE", f"/rules/{rule}", {}), ("PUT", f"/v1/rules/{rule}", {"paused": True})]
        self.call("intrude", *r.choice(calls), who=who)

    def history(self, r):
        did = self.pick(r, 0, 0, 1)
        self.call("history", "GET", f"/v1/history/{path(did)}", who=self.accounts[1], did=did)

    def progress(self, r):
        if ids := [rule for rule, _ in self.rules[-25:]]:
            self.call("progress", "POST", "/v1/rules/progress", {"ids": ids}, who=self.accounts[0])

    def listing(self, r):
        did = self.pick(r, 2, 1)
        op, tail = r.choice(
            [("members", "/dids"), ("files", "/files"), ("info", "?dynamic_depth=FILE"), ("rules_on", "/rules")]
        )
        self.call(op, "GET", f"/dids/{path(did)}{tail}", who=self.accounts[1], did=did)

    def lookup(self, r):
        did = self.pick(r, 1, 1, 2)
        if r.random() < 0.6:
            self.call("lookup", "POST", "/replicas/list", {"dids": [named(did)]}, who=self.accounts[1], did=did)
            return
        for file in (
            self.call("download", "POST", "/v1/downloads", {"dids": [did]}, who=self.accounts[1], did=did) or ()
        )[:2]:
            for source in [source for source in file["sources"] if not source["tape"]][:1]:
                began, (status, data) = time.time(), self.run.at_store("GET", source["url"])
                self.run.note("get", began, did=file["did"], store=source["store"], status=status, adler32=adler(data))

    def complete(self, r):
        did = self.pick(r, 2, 1)
        self.call("holders", "GET", f"/v1/collections/{path(did)}/stores", who=self.accounts[1], did=did)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "folder", nargs="?", help="a new one; by default a temporary one, which stays only after a breach"
    )
    for name, default in dict(
        seed=1, seconds=120, cells=3, tame=4, wild=2, think=0.3, rest=200, births="random"
    ).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--faults", default="all", choices=["none", "light", "nodes", "stores", "all"])
    parser.add_argument("--ha", action=argparse.BooleanOptionalAction, default=True)
    for name in "keep", "final-drain":
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--without", nargs="*", default=[], help="an operator's or a world's step, or a word in has()")
    parser.add_argument(
        "--also",
        nargs="*",
        default=[],
        choices=[
            "add_cell",
            "cell_away",
            "restart",
            "rolling",
            "replace_store",
            "clocks",
            "disks",
            "power_cuts",
            "floods",
        ],
    )
    parser.add_argument(
        "--disaster", choices=["take-over", "take-over-vouched", "take-over-behind", "lost-cell", "rewind"]
    )
    parser.add_argument("--lose", nargs="*", type=int, help="the cells that the disaster meets; by default all")
    parser.add_argument("--trust", action="store_true", help="--trust-survivor or --trust-backup")
    parser.add_argument("--allow", nargs="*", default=[], help="checks of known bugs, which are shown and fail nothing")
    parser.add_argument("--set", nargs="*", default=[], help="KEY=VALUE")
    options = parser.parse_args()
    if not cuts.inside() and subprocess.run([sys.executable, Path(__file__).with_name("bucket.py")]).returncode:
        return 2
    if "cuts" not in options.without and not cuts.enter():
        print("Nothing will be cut off: that takes root, unshare and nft.")
    temporary = not options.folder and tempfile.mkdtemp(prefix="kestrel-load-")
    options.folder = options.folder or f"{temporary}/run"
    run = Run(options)
    try:
        run.start()
        run.work()
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        run.stopping.set()
        run.over.set()
        for helper in run.helpers:
            helper.close()
        if run.lab and not run.o.keep:
            run.lab.k("down", "--dir", run.lab.dir, check=False)
    code = subprocess.run([sys.executable, Path(__file__).with_name("checker.py"), run.folder]).returncode
    if temporary and not code and not options.keep:
        shutil.rmtree(temporary)
    else:
        print(f"The record and the logs are in {run.folder}")
    return code


if __name__ == "__main__":
    sys.exit(main())
