"""More for load.py's Run: the S3 store, Rucio's client as a library, subscriptions that come and go, and `restore --to`."""

import json
import os
import subprocess
import sys
import threading
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

from lab import PASSWORD, SetupFailed, name_in, named, path, until


class Helper:
    """A script of this folder that answers each line with one of JSON."""

    def __init__(self, script, *words, env=None):
        command, self.turn = [sys.executable, Path(__file__).with_name(script), *words], threading.Lock()
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)

    def ask(self, line=None):
        with self.turn:
            if line:
                print(line, file=self.process.stdin, flush=True)
            return json.loads(self.process.stdout.readline())

    def close(self):
        self.process.stdin.close()
        self.process.wait()


def in_rucios_words(op, body, about):
    """The method of Rucio's client that does the same, and its arguments. None if it has none."""
    did, rule = named(about["did"]) if about.get("did") else {}, about.get("rule")
    plain = {"members": "list_content", "files": "list_files", "rules_on": "list_did_rules"}
    if op in plain:
        return plain[op], did
    if op == "lookup":
        return "list_replicas", {"dids": [did]}
    if op == "make":
        return "add_did", did | {"did_type": body["type"], "meta": body.get("meta"), "lifetime": body.get("lifetime")}
    if op in ("attach", "detach"):
        return f"{op}_dids", did | body
    if op in ("close", "monotonic"):
        return "set_status", did | body
    if op == "remove":
        return "delete_replication_rule", {"rule_id": rule}
    if op == "change" and set(body) == {"locked"}:
        return "update_replication_rule", {"rule_id": rule, "options": body}
    if op == "change" and set(body) == {"lifetime"}:
        seconds = body["lifetime"] and int(body["lifetime"][:-1])
        return "update_replication_rule", {"rule_id": rule, "options": {"lifetime": seconds}}
    if op == "rule" and not body["dry_run"] and not {"sentence", "lifetime", "locked"} & set(terms := body["rules"][0]):
        more = {"grouping": terms.get("grouping", "DATASET"), "purge_replicas": terms.get("purge", False)}
        return "add_replication_rule", {"dids": [named(terms["did"])], "copies": terms["copies"], "rse_expression": terms["where"]} | more  # fmt: skip


class Stories:
    def start_helpers(self, terms):
        self.bucket = Helper("bucket.py", self.folder / "bucket", self.lab.dir)
        self.helpers.append(self.bucket)
        said = self.bucket.ask()
        self.note("bucket", secret=said["secret"])
        self.lab.root.ok("POST", "/v1/apply", {"grid": terms + said["terms"]})
        (config := self.folder / "stock.cfg").write_text("[client]\n")
        env = os.environ | {"RUCIO_CONFIG": str(config), "TMPDIR": str(self.folder)}
        self.stock = Helper("stock.py", self.lab.url, self.lab.ca, PASSWORD, env=env)
        self.helpers.append(self.stock)

    def take(self, store, where):
        if store == "S1":
            self.bucket.ask(f"take {where}")
        else:
            (self.lab.dir / "stores" / store / "files" / where).unlink(missing_ok=True)

    def hit_the_bucket(self, r):
        self.rest(r, 5, 14)
        if not self.crisis.is_set():
            kind, began = self.draw(r, "down", "busy", "mute", "mute", "hang"), time.time()
            self.bucket.ask(f"mode {kind}")
            self.rest(r, 2, 8)
            self.bucket.ask("mode ok")
            self.note("fault", began, kind=f"s3 {kind}", name="S1", role="store")

    def by_stock_client(self, words, op, method, route, body=None, who="root", **about):
        """Recorded as the same call by HTTP would be. A failure after a try that may have landed has the status 0."""
        began, result = time.time(), self.stock.ask(json.dumps([who, *words]))
        sent, error = result["sent"], result.get("error")
        landed = any(not 400 <= status < 500 for status in sent)
        status = 200 if not error else 500 if 500 in sent else 0 if landed else sent[-1] if sent else 401
        answer = error or result["answer"] or ([] if words[0].startswith("list") else "")
        if op == "rule" and not error:
            [about["rule"]] = answer
            body["rules"][0]["id"], answer = about["rule"], [{"id": about["rule"], "error": None}]
        elif op == "rule" and 401 < status < 500:
            status, answer = 200, [{"id": None, "error": error}]
        self.note(op, began, last=began, who=who, route=f"{method} {route}", body=body, status=status, answer=answer,
                  failed=[], stock=sent or [None], **about)  # fmt: skip
        time.sleep(status == 401)
        return (answer if answer != "" else True) if status == 200 else None

    def new_dataset(self, r, stem, **more):
        did = name_in(r.randrange(self.o.cells), f"s0o:d{stem}", self.o.cells)
        self.call("make", "POST", f"/dids/{path(did)}", {"type": "DATASET"} | more, who="s0o", did=did)
        self.uploaded.append((did, []))
        return did

    def campaigns(self, r):
        """A subscription's whole life. `due` has the least and the most rules that it may give each dataset."""
        self.rest(r, 1, 3)
        began, name, retroactive = time.time(), f"k{next(self.serial)}x", r.random() < 0.5
        route = f"/subscriptions/prod/{name}"

        def dataset(value):
            did = self.new_dataset(r, "camp", meta={"campaign": value})
            self.still.link("attach", did, r.sample(self.still.files[:12], 3))
            return did

        def label(did, value, key="campaign"):
            self.call("label", "POST", f"/dids/{path(did)}/meta/{key}", {"value": value}, who="s0o", did=did)

        rules = lambda did: self.call("view", "GET", f"/dids/{path(did)}/rules", quiet=True)
        earlier = dataset(name)
        terms = {"filter": {"campaign": [name]}, "replication_rules": [{"copies": 1, "rse_expression": "H1|H2"}]}
        if not self.call("subscribe", "POST", route, {"options": terms | {"retroactive": retroactive}}):
            return
        born, passing, other = dataset(name), dataset("none"), dataset("none")
        label(passing, name), label(passing, "none")
        due = {earlier: [retroactive, 1], born: [1, 1], passing: [1, 1], other: [0, 0]}
        until(lambda: all(rules(did) for did, (least, _) in due.items() if least) or self.crisis.is_set(), 90)
        for rule in rules(born) or ():
            self.call("remove", "DELETE", f"/rules/{rule['id']}", {}, rule=rule["id"])
        label(born, "again", "note")
        self.call("reapply", "PUT", route, {"options": {"retroactive": True}})
        self.rest(r, 1, 3)
        cut_short = self.crisis.is_set()
        self.call("unsubscribe", "DELETE", route)
        due[dataset(name)] = [0, 0]
        self.note("campaign", began, due=due, cut_short=cut_short)

    def rewind(self, r, cells):
        """`restore --to` in the working cluster. Each of the things that backup.md says it keeps is done just after that moment."""
        mine = lambda op, method, route, body=None, **about: self.call(op, method, route, body, who="s0o", **about)

        def filled(stem):
            did, files = self.new_dataset(r, stem), [f"s0o:f{next(self.still.serial)}.{self.o.seed}" for _ in range(4)]
            self.still.send(r, "s0o", "H1", did, files)
            return did, files

        def rule(did, **more):
            request = {"did": did, "where": "H2", "copies": 1, "id": uuid.uuid4().hex} | more
            mine("rule", "POST", "/v1/rules", {"rules": [request], "dry_run": False}, rule=request["id"])
            return request["id"]

        def count(value):
            for did in counters:
                mine("label", "POST", f"/dids/{path(did)}/meta/n", {"value": value}, did=did)

        (undone, undone_files), (doomed, doomed_files), (kept, _) = filled("undone"), filled("doomed"), filled("kept")
        refuge, counters = self.new_dataset(r, "refuge"), [name_in(c, "s0o:dcount", self.o.cells) for c in cells]
        for did in counters:
            mine("make", "POST", f"/dids/{path(did)}", {"type": "DATASET"}, did=did)
        self.call("newcomer", "POST", "/accounts/leaver", {"type": "USER"})
        older, restated, extended = rule(kept), rule(undone), rule(refuge, lifetime="30s")
        count(1)
        for did in undone, doomed:
            mine("erase", "POST", f"/v1/erasures/{path(did)}?id={uuid.uuid4().hex}", did=did)
        time.sleep(0.2)
        moment = time.time()
        time.sleep(0.2)
        story = {
            "undone": mine("undo", "DELETE", f"/v1/erasures/{path(undone)}", did=undone) and [undone, *undone_files],
            "saved": mine("attach", "POST", f"/dids/{path(refuge)}/dids", {"dids": list(map(named, doomed_files[:2]))}, did=refuge, members=doomed_files[:2]) and doomed_files[:2],
            "extended": mine("change", "PUT", f"/v1/rules/{extended}", {"lifetime": None}, rule=extended) and extended,
        }  # fmt: skip
        count(2)
        self.call("newcomer", "PUT", "/accounts/leaver", {"status": "SUSPENDED"})
        late, late_files = filled("late")
        story |= dict(
            older=older, restated=restated, newer=rule(late), late=late, late_files=late_files, counters=counters
        )
        time.sleep(3)
        self.idle.set()  # A restore may take minutes, and whatever is written meanwhile can hardly be judged.
        began, to = time.time(), datetime.fromtimestamp(moment, UTC).isoformat()
        done = self.operate("restore", self.folder / "backup", "--to", to, "--yes", "--json", patience=40)
        if done.returncode:
            raise SetupFailed(f"the restore: {done.stdout}{done.stderr}")
        reached = datetime.fromisoformat(json.loads(done.stdout)["restored_to"]).timestamp()
        story |= {"moment": moment, "listed": "".join(one.read_text() for one in self.lab.dir.rglob("lost-*.csv"))}
        return dict(began=began, lost=time.time(), since=min(moment, reached) - 0.5, reached=reached, complete=False, rewound=story)  # fmt: skip

    def after_rewinding(self, story):
        ask = lambda route: self.call("view", "GET", route, quiet=True) or {}
        story["counts"] = [ask(f"/dids/{path(did)}/meta?plugin=ALL").get("n") for did in story["counters"]]
        story["leaver"] = ask("/accounts/leaver").get("status")
