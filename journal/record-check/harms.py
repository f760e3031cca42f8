"""More faults for load.py's Run: clocks, catalogue disks, power cuts at stores, floods, a take-over and a lost cell."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import cuts
from lab import PASSWORD, SetupFailed, name_in, named, path, until

DISKS = {"slow": 1, "hung": 2, "failing": 3, "full": 4}
SETTLING, UNSYNCED = 6, 4.5  # Seconds: what D2 and X2 state, and how much a power cut really takes there.


def signal_all(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def node_name(cell, number):
    return f"cell{cell}-" * bool(cell) + f"catalogue-{number}"


class Harms:
    def prepare_harms(self):
        self.nodes, self.crisis, self.survived = threading.Lock(), threading.Event(), threading.Event()
        self.idle = threading.Event()
        self.cut_short, self.decks, self.links, self.signing_in, self.failure = set(), {}, [], False, None
        if not {"clocks", "disks"} & set(self.o.also):
            return {}
        (self.folder / "machines").write_bytes(bytes(4096))
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O2",
                "-w",
                "-o",
                self.folder / "machine.so",
                Path(__file__).with_name("machine.c"),
                "-ldl",
            ],
            check=True,
        )
        return {"LD_PRELOAD": str(self.folder / "machine.so"), "LAB_MACHINES": str(self.folder / "machines")}

    def turn(self, slots, field, value):
        with open(self.folder / "machines", "r+b") as file:
            for slot in slots:
                os.pwrite(file.fileno(), struct.pack("q", int(value)), 16 * slot + 8 * (field == "disk"))

    def draw(self, r, *kinds):
        """Each kind comes once before any comes again."""
        deck = self.decks.setdefault(kinds, [])
        deck += [] if deck else r.sample(kinds, len(kinds))
        return deck.pop()

    def home(self, cell):
        return self.lab.dir / "cells" / str(cell) if cell else self.lab.dir

    def primaries(self):
        return {
            row.get("cell", 0): int(row["name"][-1]) if self.o.ha else 1 for row in self.rows() if row.get("primary")
        }

    def victim(self, r):
        cell = r.randrange(self.o.cells)
        return cell, self.primaries().get(cell, 1) if r.random() < 0.75 or not self.o.ha else r.randint(1, 3)

    def switch_off(self, *prefixes):
        """As a power switch does. The supervisor starts nothing that has a file in held/. Returns those files."""
        programs = json.loads((self.lab.dir / "processes.json").read_text())[
            "entries"
        ]  # `ps --json` omits those that are down.
        (self.lab.dir / "held").mkdir(exist_ok=True)
        for file in (holds := {self.lab.dir / "held" / name for name in programs if name.startswith(prefixes)}):
            file.touch()
        self.kill_running(*prefixes)
        return holds

    def kill_running(self, *prefixes):
        """Returns the ids of those that were running."""
        signal_all(pids := [row["pid"] for row in self.rows() if row["name"].startswith(prefixes)], signal.SIGSTOP)
        signal_all(cuts.family(pids), signal.SIGKILL)
        return pids

    def switch_on(self, holds):
        for file in holds:
            file.unlink(missing_ok=True)

    # Clocks

    def clocks(self, r):
        self.rest(r, 3, 8)
        kind, (cell, number) = (
            self.draw(r, "node", "node", "cell", "cell", "services", "fast", "slight"),
            self.victim(r),
        )
        if self.stopping.is_set() or self.crisis.is_set():
            return
        ahead = r.choice([-8, -4, 4, 8] if kind == "slight" else [-3000, -300, -40, 40, 300, 7200])
        slots = (
            [0] if kind == "services" else [3 * cell + n for n in ((1, 2, 3) if kind in ("cell", "fast") else [number])]
        )
        began, seconds = time.time(), r.uniform(6, 15)
        if kind == "fast":
            while (ahead := 2 * (time.time() - began)) < 2 * seconds:
                self.turn(slots, "clock", ahead * 1000)
                time.sleep(0.05)
        else:
            self.turn(slots, "clock", ahead * 1000)
            self.stopping.wait(seconds)
        self.turn(slots, "clock", 0)
        name = "services" if kind == "services" else f"cell {cell}" if len(slots) > 1 else node_name(cell, number)
        self.note(
            "fault",
            began,
            kind=f"clock {kind}",
            name=name,
            role="clock",
            ahead=ahead,
            cell=None if kind == "services" else cell,
        )

    def timers(self, r):
        """Rules that live longer than any wrong clock may take from them. They are timed by the recorder's clock."""
        if time.time() > getattr(self, "next_timer", 0) and not self.stopping.is_set():
            self.next_timer, cell, rule = time.time() + 5, r.randrange(self.o.cells), uuid.uuid4().hex
            did = name_in(cell, "s0o:dtimer", self.o.cells)
            self.call("make", "POST", f"/dids/{path(did)}", {"type": "DATASET"}, who="s0o", did=did)
            self.uploaded.append((did, []))
            self.still.link("attach", did, r.sample(self.still.files[:12], 3))
            self.call("rule", "POST", "/v1/rules", {"rules": [{"did": did, "where": "D1", "copies": 1, "id": rule, "lifetime": "45s"}], "dry_run": False},
                      who="s0o", rule=rule, timer=45)  # fmt: skip
        time.sleep(0.5)

    # Disks

    def disks(self, r):
        self.rest(r, 2, 5)
        with self.nodes:
            if self.stopping.is_set() or self.crisis.is_set():
                return
            kind, (cell, number), began = self.draw(r, *DISKS, "old", "empty"), self.victim(r), time.time()
            name, disk = node_name(cell, number), self.home(cell) / f"catalogue-{number}"
            if kind in DISKS:
                self.turn([3 * cell + number], "disk", DISKS[kind])
                self.rest(r, 5, 14)
                self.turn([3 * cell + number], "disk", 0)
            else:
                if kind == "old":
                    signal_all(
                        pids := [row["pid"] for row in self.rows() if row["name"].startswith(name)], signal.SIGSTOP
                    )
                    signal_all(pids := cuts.family(pids), signal.SIGSTOP)
                    subprocess.run(["cp", "-a", disk, self.folder / "snapshot"])
                    signal_all(pids, signal.SIGCONT)
                    self.rest(r, 3, 8)
                holds = self.switch_off(name)
                time.sleep(1)
                until(lambda: not self.kill_running(name), 30, f"the end of {name}")  # One may have been starting.
                shutil.rmtree(disk)
                if kind == "old":
                    (self.folder / "snapshot").rename(disk)
                self.switch_on(holds)
            self.note("fault", began, kind=f"disk {kind}", name=name, role="catalogue")
            self.mended()

    def power_cuts(self, r):
        """A store that states a settling time loses all that was written in the last seconds. A reader then reports those files."""
        self.rest(r, 4, 10)
        store = r.choice(["D2", "X2"])
        pids, top = [row["pid"] for row in self.rows() if row["name"] == store], self.lab.dir / "stores" / store
        if self.crisis.is_set() or self.stopping.is_set():
            return
        signal_all(pids, signal.SIGSTOP)
        try:
            began = time.time()
            for line in map(json.loads, (top / "state/log.jsonl").read_text().splitlines()[-300:]):
                found = re.match(r"(\w+)/.*\b(f\d+\.\d+)\.", line["path"])
                if (
                    found
                    and found[1] != "s0o"
                    and line["op"] != "delete"
                    and line["outcome"] == "ok"
                    and line["time"] > began - UNSYNCED
                ):
                    with suppress(FileNotFoundError):
                        (top / "files" / line["path"]).unlink()
                        self.note(
                            "damaged", began, did=f"{found[1]}:{found[2]}", store=store, path=line["path"], power=True
                        )
                        self.cut_short.add((f"{found[1]}:{found[2]}", store))
        finally:
            signal_all(pids, signal.SIGCONT)
        self.note("fault", began, kind="power cut", name=store, role="store")
        self.rest(r, 3, 10)
        self.report_cut_short()

    def report_cut_short(self):
        if self.cut_short:
            self.call(
                "suspect",
                "POST",
                "/v1/suspects",
                {"replicas": [{"did": did, "store": store} for did, store in self.cut_short]},
                quiet=True,
            )

    def floods(self, r):
        """Large look-ups from 150 connections, each tried once."""
        self.rest(r, 20, 40)
        began, body = time.time(), {"dids": [named(did) for did in self.still.files[:12]] * 100}

        def flood(_):
            seen = []
            while time.time() < began + 6 and not self.stopping.is_set():
                status, answer = self.api.call(
                    "POST", "/replicas/list", body, timeout=30, headers={"X-Rucio-Auth-Token": self.tokens["t0g"]}
                )
                whole = status != 200 or len({one["name"] for one in answer}) == 12
                seen.append((status, whole and (status not in (429, 503) or bool(self.api.own.retry_after))))
                time.sleep(0.1)
            return seen

        with ThreadPoolExecutor(150) as pool:
            self.note("flood", began, answers=sum(pool.map(flood, range(150)), []))
        self.note("fault", began, kind="flood", name="api", role="api")

    # Disasters. The load goes on throughout, and the operator follows docs/backup.md and docs/lost-site.md.

    def operate(self, *words, patience=0):
        first = time.time()
        while True:
            began, done = time.time(), self.lab.k(*words, check=False, timeout=400)
            self.note(
                "operator",
                began,
                words=list(map(str, words)),
                code=done.returncode,
                out=done.stdout[-6000:],
                said=done.stderr[-3000:],
            )
            if not done.returncode or time.time() > first + patience:
                print(
                    f"{began - self.zero:.0f}..{time.time() - self.zero:.0f}s: kestrel",
                    *words,
                    "->",
                    done.returncode,
                    flush=True,
                )
                return done
            time.sleep(2)

    def disaster(self, r):
        self.stopping.wait(self.o.seconds * 0.65)
        self.crisis.set()
        try:
            with self.nodes:
                cells = self.o.lose or list(range(self.o.cells))
                for _ in range(2):  # No earlier fault may be holding the load up.
                    enough = self.arrivals + 5
                    until(lambda: self.arrivals > enough, 20)
                self.signing_in, old = True, self.tokens["s0o"]
                facts = {"lost-cell": self.lose_cells, "rewind": self.rewind}.get(self.o.disaster, self.take_over)(
                    r, cells
                )
                back = time.time()
                facts |= self.give_access_back(old)
                self.signing_in = False
                self.idle.clear()
                if "rewound" in facts:
                    self.after_rewinding(facts["rewound"])
                self.switch_on(facts.pop("holds", ()))
                if not facts["complete"]:
                    self.clear_the_way()
                    self.recover()
                resuming = time.time()
                resumed = not self.operate("deletion", "resume", patience=120).returncode
                self.note(
                    "disaster",
                    cells=cells,
                    back=back,
                    resuming=resuming,
                    resumed=resumed,
                    trusted=self.o.trust or "rewound" in facts,
                    **facts,
                )
                self.note(
                    "fault",
                    facts["began"],
                    kind="kill",
                    name="all, movers too",
                    role="cluster",
                    ended=facts["open"] + 5,
                )
                self.crisis.clear(), self.survived.set()
                if self.o.ha:
                    self.mended()
        except Exception as error:
            self.failure = error
            raise
        finally:
            self.signing_in = False
            self.crisis.clear(), self.survived.set(), self.stopping.wait()

    def take_over(self, r, cells):
        """`take-over` and `take-over-vouched` go on from the primary, so that nothing may be lost. `take-over-behind` does from a node that was away."""
        behind, primaries = (
            self.o.disaster == "take-over-behind",
            until(lambda: len(found := self.primaries()) == self.o.cells and found, 60, "primaries"),
        )
        heirs, since = {cell: primaries[cell] % 3 + 1 if behind else primaries[cell] for cell in cells}, None
        if behind:
            since = time.time() - 3
            away = self.switch_off(*(node_name(*heir) for heir in heirs.items()))
            time.sleep(4)
        began = time.time()
        holds = self.switch_off(*(node_name(cell, n) for cell in cells for n in (1, 2, 3) if n != heirs[cell]))
        lost = time.time()
        if behind:
            self.switch_on(away)
        time.sleep(4)
        complete, flags = (
            True,
            ["--trust-survivor"] * self.o.trust + ["--stopped-first"] * (self.o.disaster != "take-over"),
        )
        for cell in r.sample(cells, len(cells)):
            done = self.operate(
                "take-over",
                "--yes",
                "--json",
                "--cell",
                cell,
                "--node",
                f"catalogue-{heirs[cell]}",
                *flags,
                patience=40,
            )
            if done.returncode:
                raise SetupFailed(f"the take-over: {done.stdout}{done.stderr}")
            complete &= json.loads(done.stdout)["complete"]
            if not behind and re.search("neither the primary|not in touch", done.stderr):  # The roles had just changed.
                since = began - 5
        return dict(began=began, lost=lost, since=since, complete=complete, holds=holds, behind=behind)

    def lose_cells(self, r, cells):
        """The backup stands still for some seconds first, so that there is something to lose."""
        backups = tuple(f"cell{cell}-" * bool(cell) + "backup" for cell in cells)
        signal_all(cuts.family([row["pid"] for row in self.rows() if row["name"].startswith(backups)]), signal.SIGSTOP)
        began = time.time()
        time.sleep(3)
        holds = self.switch_off(*backups, *(node_name(cell, 1)[:-2] for cell in cells))
        lost = time.time()
        time.sleep(3)
        self.operate("down", "--dir", self.lab.dir)  # This one machine is the lost cell's too, and must start it empty.
        for cell in cells:
            for one in self.home(cell).glob("catalogue*"):
                shutil.rmtree(one) if one.is_dir() else one.name == "catalogue.known" or one.unlink()
        self.switch_on(holds)
        self.operate("up", "--dir", self.lab.dir, "--detach")
        only = [word for cell in cells for word in ("--cell", cell)] if self.o.cells > 1 else []
        done = self.operate(
            "restore", self.folder / "backup", *only, "--yes", "--json", *["--trust-backup"] * self.o.trust, patience=40
        )
        if done.returncode:
            raise SetupFailed(f"the restore: {done.stdout}{done.stderr}")
        reached = datetime.fromisoformat(json.loads(done.stdout)["restored_to"]).timestamp()
        return dict(
            began=began,
            lost=lost,
            since=min(reached, lost) - 0.5 - 2 * (len(cells) > 1),
            reached=reached,
            complete=False,
        )

    def give_access_back(self, old):
        def signed_in():
            with suppress(SetupFailed):
                return self.lab.connect().root.call("GET", "/v1/erasures")[0] == 200

        until(signed_in, 120, "root's sign-in")
        self.tokens["root"] = self.api.token = self.lab.root.token
        facts = {"old_token": self.api.call("GET", "/dids/s0o/dstill", headers={"X-Rucio-Auth-Token": old})[0],
                 "account": (self.call("view", "GET", "/accounts/s0o", quiet=True) or {}).get("status"),
                 "paused": self.call("view", "GET", "/v1/status", quiet=True)["deletion_paused"]}  # fmt: skip
        names = [*self.accounts, "s0o", "prod", "s0g", "subs"]
        for account in names:
            self.call("readmit", "PUT", f"/accounts/{account}", {"status": "ACTIVE"})
        if facts["account"] != "ACTIVE":
            for name in "s0o", "s0g", "t1o", "t1g":
                self.call("readmit", "PUT", "/v1/password", {"username": name, "password": PASSWORD})
        self.tokens |= self.call("mint", "POST", "/v1/tokens", {"accounts": names[:-2]}, quiet=True)["tokens"]
        return facts | {"open": time.time()}

    def clear_the_way(self):
        """The operators' last calls may have been lost, and each took something back."""
        for store in self.call("view", "GET", "/v1/stores", quiet=True):
            name = store["name"]
            if name[0] == "X":
                self.call("drain_cancel", "DELETE", f"/v1/stores/{name}/drain", store=name)
            if name[0] != "H":
                self.call("downtime_end", "DELETE", f"/v1/stores/{name}/downtime", store=name)
                self.call(
                    "switch_end",
                    "PUT",
                    f"/rses/{name}",
                    {f"availability_{one}": True for one in ("read", "write", "delete")},
                    store=name,
                )
        self.call("activity", "PUT", "/v1/activities", {"name": "slow", "paused": False})
        for query in self.links[-1:]:
            self.call("link_end", "DELETE", query)

    def recover(self):
        dumps = lambda which: [
            (one[which] or {"id": 0})["id"] for one in self.call("view", "GET", "/v1/audit", quiet=True)
        ]
        before = max(dumps("last_dump"))
        for store in self.call("view", "GET", "/v1/stores", quiet=True):
            until(lambda: self.call("collect", "POST", f"/v1/audit/{store['name']}/collect"), 10)
        until(lambda: min(dumps("last_judged")) > before or time.sleep(1), 50)
        done = self.operate("recover", "--json")  # The load may have closed a dataset, and no repeat helps there.
        if done.returncode and not (
            done.stdout and all("is closed" in why for why in json.loads(done.stdout)["failed"].values())
        ):
            self.operate("recover", "--json")
