"""A throw-away cluster for the scripts in this folder. It is driven only by the `kestrel` command and the HTTP API."""

import configparser
import http.client
import itertools
import json
import os
import random
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import zlib
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"  # So `kestrel` is this Python's.
CONTROL = "--control" in sys.argv
PASSWORD = "a long enough password"
STORES = {"A": 'site = "a"', "B": 'site = "b"', "C": 'site = "c"'}
RANDOM_BIRTHS = ("--cells", "3", "--set", "cells.births=random")


class SetupFailed(Exception):
    pass


def grid(stores=STORES, accounts=("mei", "omar"), settings=None, quota="unlimited"):
    """`stores` maps each name to its lines of TOML. Each account owns the scope of its name."""
    text = "".join(f"[stores.{name}]\n{lines}\n" for name, lines in stores.items())
    for name in accounts:
        text += f'[accounts.{name}]\npassword = "{PASSWORD}"\nscopes = ["{name}"]\nquotas = {{ "*" = "{quota}" }}\n'
    return text + "[settings]\n" + "".join(f'"{key}" = "{value}"\n' for key, value in (settings or {}).items())


def until(condition, seconds, what=None):
    """Returns the condition's value. With `what`, running out of time is a failure of the set-up."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.3)
    if what and not value:
        raise SetupFailed(f"timed out: {what}")
    return value


def named(did):
    scope, name = did.split(":")
    return {"scope": scope, "name": name}


def path(did):
    return did.replace(":", "/")


_serial = itertools.count()


def name_in(cell, stem, cells=3):
    """A new name that `cells.births=random` gives to that cell. Each name seeds its own draw."""
    while random.Random(name := f"{stem}{next(_serial)}").choice(range(cells)) != cell:
        pass
    return name


class Api:
    """One account's calls. Each is tried once, and gives the status and the body. Status 0 means no answer."""

    def __init__(self, url, ca, username, password):
        self.address, self.tls = urllib.parse.urlsplit(url), ssl.create_default_context(cafile=ca)
        self.own, self.token = threading.local(), ""
        self.token = self.ok("POST", "/v1/login", {"username": username, "password": password})["token"]

    def call(self, method, route, body=None, timeout=60, headers=None):
        if time.monotonic() - getattr(self.own, "used", -99) > 5 or not self.own.line:
            self.own.line = http.client.HTTPSConnection(self.address.hostname, self.address.port, context=self.tls)
        line = self.own.line
        try:
            line.timeout = timeout
            if line.sock:
                line.sock.settimeout(timeout)
            given = {"X-Rucio-Auth-Token": self.token} if self.token else {}
            line.request(method, route, None if body is None else json.dumps(body), given | (headers or {}))
            answer = line.getresponse()
            self.own.retry_after = answer.getheader("retry-after")
            text, kind = answer.read().decode(), answer.getheader("content-type", "")
        except (OSError, http.client.HTTPException) as error:
            line.close()
            self.own.line = None
            return 0, repr(error)
        finally:
            self.own.used = time.monotonic()
        if "json-stream" in kind:
            return answer.status, [json.loads(one) for one in text.splitlines() if one.strip()]
        return answer.status, json.loads(text) if text and "json" in kind else text

    def ok(self, method, route, body=None, timeout=60):
        status, answer = self.call(method, route, body, timeout)
        if not 200 <= status < 300:
            raise SetupFailed(f"{method} {route}: {status} {answer}")
        return answer

    def get(self, route):
        return self.ok("GET", route)

    def make(self, did, kind="DATASET", **more):
        return self.ok("POST", f"/dids/{path(did)}", {"type": kind, **more})

    def attach(self, parent, *members):
        return self.ok("POST", f"/dids/{path(parent)}/dids", {"dids": list(map(named, members))})

    def detach(self, parent, *members):
        return self.ok("DELETE", f"/dids/{path(parent)}/dids", {"dids": list(map(named, members))})

    def rule(self, did, where=None, **more):
        [answer] = self.ok("POST", "/v1/rules", {"rules": [{"did": did, "where": where, **more}]})
        if answer["error"]:
            raise SetupFailed(f"rule on {did}: {answer['error']}")
        return answer["id"]

    def state(self, rule):
        return self.ok("POST", "/v1/rules/progress", {"ids": [rule]}).get(rule, {}).get("state")

    def put(self, url, data):
        where = urllib.parse.urlsplit(url)
        line = http.client.HTTPSConnection(where.hostname, where.port, context=self.tls, timeout=60)
        line.request("PUT", f"{where.path}?{where.query}", data)
        status = line.getresponse().status
        line.close()
        return status

    def upload(self, store, dataset, *dids, size=100):
        """Returns once all are available."""
        data = {did: random.Random(did).randbytes(size) for did in dids}
        files = [{"did": did, "bytes": size, "adler32": f"{zlib.adler32(one):08x}"} for did, one in data.items()]
        tickets = self.ok("POST", "/v1/uploads", {"store": store, "dataset": dataset, "files": files})
        for ticket in tickets:
            if ticket["error"] or (ticket["url"] and self.put(ticket["url"], data[ticket["did"]]) >= 300):
                raise SetupFailed(f"upload: {ticket}")
        body = {"attempts": [ticket["attempt"] for ticket in tickets if ticket["attempt"]], "written": True}

        def available():
            return all(one["state"] == "available" for one in self.ok("POST", "/v1/uploads/finish", body))

        until(available, 60, f"the upload of {dids[0]}")

    def stores_of(self, did):
        """Those with an available replica, or None if there is no such file."""
        status, found = self.call("POST", "/replicas/list", {"dids": [named(did)]})
        if status not in (200, 404):
            raise SetupFailed(f"replicas of {did}: {status} {found}")
        return sorted(found[0]["rses"]) if status == 200 and found else None


class Lab:
    def __init__(self, grid_text="", options=(), folder=None):
        self.top = Path(folder).parent if folder else Path(tempfile.mkdtemp(prefix="kestrel-lab-"))
        self.dir = Path(folder) if folder else self.top / "cluster"
        self._grid, self._options, self.preload = grid_text, options, {}

    def start(self):
        (self.top / "grid.toml").write_text(self._grid)
        few = "--set", "standin.stores_per_process=8"
        self.k("up", "--dir", self.dir, "--grid", self.top / "grid.toml", "--detach", *few, *self._options)
        self.connect()
        for store in self.root.get("/v1/stores"):
            until(lambda: list((self.dir / "stores" / store["name"] / "files").glob(".kestrel-*")), 60, "markers")
        time.sleep(1.5)

    def connect(self):
        config = configparser.ConfigParser(interpolation=None)
        config.read(self.dir / "rucio.cfg")
        self.url, self.ca = config["client"]["rucio_host"], str(self.dir / config["client"]["ca_cert"])
        self.root = Api(self.url, self.ca, "root", config["client"]["password"])
        return self

    def stop(self):
        subprocess.run(["kestrel", "down", "--dir", self.dir], capture_output=True)
        shutil.rmtree(self.top, ignore_errors=True)

    def client(self, account):
        return Api(self.url, self.ca, account, PASSWORD)

    def k(self, *args, check=True, timeout=400):
        """Runs the command as root."""
        done = subprocess.run(
            ["timeout", "--foreground", str(timeout), "kestrel", *map(str, args)],
            env={"KESTREL_CORES": "1"} | os.environ | {"KESTREL_DIR": str(self.dir)} | (self.preload if args[0] == "up" else {}),
            stdin=subprocess.DEVNULL, capture_output=True, text=True,
        )  # fmt: skip
        if check and done.returncode:
            raise SetupFailed(f"kestrel {' '.join(map(str, args))}: {done.stdout}{done.stderr}")
        return done

    def pid(self, name):
        return next(int(row.split()[2]) for row in self.k("ps").stdout.splitlines() if row.split()[1] == name)


def run(grid_text, story, options=()):
    """`story` returns what went wrong, if anything. Exits 1 for that, 0 for nothing, and 2 if the set-up failed."""
    lab, code = Lab(grid_text, options), 2
    try:
        lab.start()
        wrong = story(lab)
        print(f"BUG: {wrong}" if wrong else "OK: the promise held")
        code = int(bool(wrong))
    except Exception:
        traceback.print_exc()
    finally:
        lab.stop()
    sys.exit(code)
