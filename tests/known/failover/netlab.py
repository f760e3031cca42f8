"""A throw-away deployed cluster, each machine in a network namespace of its own, all inside a private one. Needs root.

It uses only commands, HTTP, signals and `tc`. SQL is used for looking only. Folders go under TMPDIR.
"""

import configparser
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from contextlib import suppress
from pathlib import Path

import psutil
import psycopg

NODES = ("catalogue-1", "catalogue-2", "catalogue-3")
HOSTS = {name: f"10.77.0.{number}" for number, name in enumerate((*NODES, "app"), 1)}
CONTROL = "--control" in sys.argv
GRID = '[stores.ONE]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "100TB" }\n'
BEGAN = time.monotonic()


class SetUpFailed(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def until(test, seconds, every=0.3):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := test():
            return result
        time.sleep(every)
    return None


def need(result, what):
    if not result:
        raise SetUpFailed(what)
    return result


def sh(*words):
    return subprocess.run([str(word) for word in words], check=True, capture_output=True, text=True).stdout


def main(scenario):
    """`scenario` gets a Lab, and returns whether the bug showed."""
    if not os.environ.get("LAB_PRIVATE"):
        if subprocess.run(["unshare", "--net", "true"]).returncode:
            print("This needs root, for network namespaces.")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"LAB_PRIVATE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    lab = Lab()
    try:
        lab.wire()
        shown = scenario(lab)
        say("BUG SHOWN" if shown else "not shown")
        code = int(bool(shown))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        lab.close()
    sys.exit(code)


class Lab:
    def __init__(self):
        self.top = Path(tempfile.mkdtemp(prefix="kestrel-lab-"))
        self.site, self.program = self.top / "site", shutil.which("kestrel")
        self.holders, self.supervisors, self.token = {}, {}, None
        self.env = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}

    def wire(self):
        sh("ip", "link", "set", "lo", "up")
        sh("ip", "link", "add", "name", "br0", "type", "bridge")
        sh("ip", "addr", "add", "10.77.0.254/24", "dev", "br0")
        sh("ip", "link", "set", "br0", "up")
        for name, host in HOSTS.items():
            holder = subprocess.Popen(["unshare", "--net", "--uts", "sh", "-c", f"hostname {name}; exec sleep 1d"])
            self.holders[name] = holder
            need(until(lambda pid=holder.pid: psutil.Process(pid).name() == "sleep", 5, 0.02), "no namespace")
            sh("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
            sh("ip", "link", "set", "dev", name, "master", "br0", "up")
            for words in (f"addr add {host}/24 dev eth0", "link set eth0 up", "link set lo up"):
                sh(*self.on(name), "ip", *words.split())

    def on(self, name):
        return ["nsenter", "--net", "--uts", "-t", str(self.holders[name].pid)]

    def dir(self, name):
        return self.top / name

    def deploy(self, settings='backup.to = ""', grid=GRID, runs=("catalogue",)):
        (self.top / "grid.toml").write_text(grid)
        (self.top / "cluster.toml").write_text(
            f'grid = "grid.toml"\n[settings]\n{settings}\n'
            f"[[machines]]\nhosts = {json.dumps([HOSTS[name] for name in NODES])}\nruns = {json.dumps(runs)}\n"
            f'[[machines]]\nhosts = ["{HOSTS["app"]}"]\nruns = ["api", "daemons", "stores"]\n'
        )
        sh(self.program, "deploy", self.top / "cluster.toml", "--to", self.site)
        for name, host in HOSTS.items():
            shutil.copytree(self.site / "machines" / host, self.dir(name), dirs_exist_ok=True)

    def start(self, *names):
        for name in names or HOSTS:
            with (self.top / f"{name}.out").open("a") as out:
                command = [*self.on(name), self.program, "up", "--dir", str(self.dir(name))]
                self.supervisors[name] = subprocess.Popen(command, stdout=out, stderr=out, env=self.env, cwd=self.top)

    def stop(self, name):
        done = self.machine(name, "down")
        self.supervisors[name].wait(30)
        return done

    def machine(self, name, *words, timeout=300):
        """A command on that machine."""
        env = self.env | {"KESTREL_DIR": str(self.dir(name))}
        command = [*self.on(name), self.program, *map(str, words)]
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=timeout, cwd=self.top)

    def admin(self, *words, timeout=120):
        env = self.env | {"KESTREL_DIR": str(self.site)}
        command = [self.program, *map(str, words)]
        return subprocess.run(
            command, env=env, capture_output=True, text=True, timeout=timeout, cwd=self.top, stdin=subprocess.DEVNULL
        )

    def sign_in(self, seconds=150):
        config = configparser.ConfigParser()
        config.read(self.site / "rucio.cfg")
        self.tls = ssl.create_default_context(cafile=config["client"]["ca_cert"])
        login = {"username": "root", "password": config["client"]["password"]}
        answer = until(lambda: (said := self.call("POST", "/v1/login", login))[0] == 200 and said, seconds)
        self.token = json.loads(need(answer, "no sign-in")[1])["token"]

    def call(self, verb, path, body=None, timeout=8):
        """One try. The status is 0 if no answer came."""
        connection = http.client.HTTPSConnection(HOSTS["app"], 8443, context=self.tls, timeout=timeout)
        headers = {"Content-Type": "application/json"} | ({"X-Rucio-Auth-Token": self.token} if self.token else {})
        try:
            connection.request(verb, path, None if body is None else json.dumps(body), headers)
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def write(self, timeout=2):
        """The name of a new dataset, if it is acknowledged."""
        name = f"w{uuid.uuid4().hex}"
        return name if self.call("POST", f"/dids/demo/{name}", {"type": "DATASET"}, timeout)[0] == 201 else None

    def work(self, primary, megabytes):
        """Makes datasets with metadata through the API until the primary has written so much WAL."""
        goal = self.position(primary) + megabytes * 10**6
        while self.position(primary) < goal:
            status, text = self.add_metadata(10)
            need(status in (201, 503), f"datasets: {status} {text}")

    def add_metadata(self, datasets, timeout=30):
        """Each dataset gets 180 kB."""
        meta = {f"k{number}": os.urandom(900).hex() for number in range(100)}
        dids = [{"scope": "demo", "name": uuid.uuid4().hex, "type": "DATASET", "meta": meta} for _ in range(datasets)]
        return self.call("POST", "/dids", dids, timeout)

    def position(self, node):
        return int(self.sql(node, "SELECT pg_current_wal_lsn() - '0/0'")[0][0])

    def standbys(self, node):
        """By name: state, role, and megabytes behind."""
        with suppress(psycopg.Error):
            rows = self.sql(
                node,
                "SELECT application_name, state, sync_state, ((pg_current_wal_lsn() - flush_lsn) / 1e6)::int "
                "FROM pg_stat_replication WHERE application_name LIKE 'catalogue-%'",
            )
            return {name: tuple(rest) for name, *rest in rows}
        return {}

    def sql(self, node, statement):
        password = json.loads((self.site / "passwords.json").read_text())["admin"]
        login = {"user": "postgres", "password": password, "dbname": "kestrel", "tcp_user_timeout": 3000}
        with psycopg.connect(host=HOSTS[node], connect_timeout=2, autocommit=True, **login) as connection:
            return connection.execute(statement).fetchall()

    def patronictl(self, *words, node=NODES[0]):
        program = Path(self.program).with_name("patronictl")
        command = [program, "-c", self.dir(node) / f"{node}.patroni.yml", *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=60, env=self.env)

    def members(self):
        with suppress(ValueError, subprocess.TimeoutExpired):
            return {row["Member"]: row for row in json.loads(self.patronictl("list", "-f", "json").stdout)}
        return {}

    def roles(self):
        """The primary, the synchronous standby and the third, if all three run."""
        rows = self.members().values()
        wanted = (("Leader", "running"), ("Sync Standby", "streaming"), ("Replica", "streaming"))
        found = [row["Member"] for each in wanted for row in rows if (row["Role"], row.get("State")) == each]
        return found if len(found) == 3 else None

    def settle(self, seconds=150):
        return until(self.roles, seconds, 1) or need(None, f"the three nodes are not in step: {self.members()}")

    def throttle(self, name, rate):
        """What the machine receives."""
        sh("tc", "qdisc", "replace", "dev", name, "root", "tbf", "rate", rate, "burst", "256k", "latency", "20ms")

    def cut(self, name, off=True):
        sh("ip", "link", "set", "dev", name, *(["nomaster"] if off else ["master", "br0"]))

    def processes(self, name):
        """All in that machine's network namespace, which this lab made."""
        holder, found = self.holders[name].pid, []
        own = os.readlink(f"/proc/{holder}/ns/net")
        need(own != os.readlink("/proc/self/ns/net"), "not a namespace of the lab")
        for process in psutil.process_iter():
            with suppress(OSError, psutil.Error):
                if process.pid != holder and os.readlink(f"/proc/{process.pid}/ns/net") == own:
                    found.append(process)
        return found

    def postmaster(self, node):
        return psutil.Process(int((self.dir(node) / node / "postgres/postmaster.pid").read_text().split()[0]))

    def kill(self, name):
        while found := self.processes(name):
            for process in found:
                with suppress(psutil.Error):
                    process.kill()
            time.sleep(0.02)

    def close(self):
        for name, holder in self.holders.items():
            self.kill(name)
            holder.kill()
        for lock in self.top.glob("*/catalogue*/postgres/postmaster.pid"):  # A killed server leaves its shared memory.
            with suppress(OSError, IndexError):
                subprocess.run(["ipcrm", "-m", lock.read_text().splitlines()[6].split()[1]], capture_output=True)
        if keep := os.environ.get("LAB_KEEP_LOGS"):
            for name in HOSTS:
                with suppress(OSError):
                    shutil.copytree(self.dir(name) / "logs", Path(keep) / name, dirs_exist_ok=True)
                    shutil.copy(self.top / f"{name}.out", Path(keep) / name)
        shutil.rmtree(self.top, ignore_errors=True)


class Writer(threading.Thread):
    """Keeps writing, and records what is acknowledged and when."""

    def __init__(self, lab, timeout=2):
        super().__init__(daemon=True)
        self.timeout = timeout
        self.lab, self.names, self.last, self.longest, self.going = lab, [], time.monotonic(), 0.0, True
        self.start()

    def run(self):
        while self.going:
            if name := self.lab.write(self.timeout):
                self.names.append(name)
                self.longest, self.last = self.gap(), time.monotonic()
            time.sleep(0.05)

    def silence(self):
        return time.monotonic() - self.last

    def gap(self):
        return max(self.longest, self.silence())
