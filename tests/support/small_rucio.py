"""A Rucio that a test can change. Its records are those of a real one's recorded answers, with other values."""

import json
import operator
import re
import secrets
import threading
import time
import zlib
from contextlib import contextmanager
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from kestrel.model.errors import InvalidRSEExpression, KestrelError, SubscriptionNotFound

RECORDING = Path(__file__).parents[1] / "audit" / "rucio_answers.json"
DAY = 86400


def date(ahead):
    return formatdate(time.time() + ahead, usegmt=True).replace("GMT", "UTC")


def recorded(start, **wanted):
    """The first record with these values, of the answers to questions that start so."""
    answers = json.loads(RECORDING.read_text())
    lines = (line for key, answer in answers.items() if key.startswith(start) for line in answer)
    return next(one for one in map(json.loads, lines) if wanted.items() <= one.items())


class Replying(BaseHTTPRequestHandler):
    def body(self):
        return json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "null")

    def reply(self, status, text, refusal=None):
        self.send_response(status)
        if status == 200:
            self.send_header("X-Rucio-Auth-Token", "token")
        if refusal:
            self.send_header("ExceptionClass", refusal)
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


class SmallRucio(ThreadingHTTPServer):
    """One account, which has one scope of its name with the dataset `run`."""

    def __init__(self, cluster, folder):
        super().__init__(("127.0.0.1", 0), Answering)
        self.cluster, self.config, self.name = cluster, folder / "rucio.cfg", f"u{secrets.token_hex(4)}"
        self.config.write_text(
            f"[client]\nrucio_host = http://127.0.0.1:{self.server_port}\nusername = u\npassword = p\n"
        )
        self.report = None
        self.files, self.rules, self.attributes, self.stores = {}, [], [], ["A", "B"]
        self.store_attributes, self.status, self.owns, self.shared_limits = {}, "ACTIVE", True, {}
        self.open, self.monotonic, self.limit, self.failing = True, False, 10**6, None
        self.attributes_at, self.fields, self.subscriptions, self.protocols = {}, {}, [], []  # The first two by name.
        self.reading_at_b = "davs"  # Or "srm", which Rucio then prefers, or None if only its transfers may read.

    def add_file(self, name, stores="AB"):
        for store in stores:
            (path := self.cluster.store_root(store) / self.name / f"old-{name}").parent.mkdir(exist_ok=True)
            path.write_text(name)
        self.files[name] = stores

    def add_rule(self, **fields):
        rule = recorded("/rules/", name="all") | {"id": secrets.token_hex(16), "comments": None, "expires_at": None}
        rule |= {"scope": self.name, "name": "run", "account": self.name, "rse_expression": "A|B"}
        self.rules.append(rule | fields)
        return self.rules[-1]

    def add_subscription(self, wanted, rules, **fields):
        texts = {"filter": json.dumps({"scope": [self.name]} | wanted), "replication_rules": json.dumps(rules)}
        self.subscriptions.append(recorded("/subscriptions/") | {"account": self.name} | texts | fields)
        return self.subscriptions[-1]

    def run(self, *options):
        """The problems, or None if it was stopped. All that it said is then in `report`."""
        done = self.command("--json", *options)
        self.report = json.loads(done.stdout)
        problems = self.report.get("problems")
        assert (done.returncode == 0) == (problems == {})
        return problems

    def command(self, *options):
        return self.cluster.cli("import", "rucio", "--config", self.config, *options, check=False)

    def attributes_of(self, store):
        return {store: True} | self.store_attributes | self.attributes_at.get(store, {})

    def picked(self, expression):
        """From left to right, with no brackets or comparisons."""
        found, operators = set(), {"": operator.or_, "|": operator.or_, "&": operator.and_, "\\": operator.sub}
        for sign, key, value in re.findall(r"([|&\\]?)([\w.*]+)=?(\w*)", expression):
            having = {one for one in self.stores if str(self.attributes_of(one).get(key)) == (value or "True")}
            found = operators[sign](found, set(self.stores) if key == "*" else having)
        if not found:
            raise InvalidRSEExpression("RSE Expression resulted in an empty set.")
        return sorted(found)

    def url(self, store, name):
        return f"davs://127.0.0.1:{self.server_port}/data/{self.name}/old-{name}"

    def described(self, name):
        if name == "run":
            shown = recorded("/dids/bulkmeta ALL", name="gappy") | {"is_open": self.open, "monotonic": self.monotonic}
        else:
            shown = recorded("/dids/bulkmeta ALL", name="f2")
            shown |= {"bytes": len(name), "adler32": f"{zlib.adler32(name.encode()):08x}"}
        shown |= {"scope": self.name, "name": name, "account": self.name, "expired_at": None, "is_new": None}
        return shown | self.fields.get(name, {})

    def listed(self, name, schemes):
        urls = {store: [self.url(store, name)] for store in self.files[name]}
        if self.reading_at_b == "srm" and not schemes:
            urls["B"] = [f"srm://127.0.0.1/srm/managerv2?SFN=/pnfs/old-{name}"]
        elif not self.reading_at_b:
            del urls["B"]
        return {"scope": self.name, "name": name, "rses": urls, "states": dict.fromkeys(self.files[name], "AVAILABLE")}

    def values(self, path, query=None, body=None):
        names = [one["name"] for one in body["dids"]] if body else []
        match path.strip("/").split("/"):
            case ["rses"] if query:
                return [{"rse": name} for name in self.picked(*query["expression"])]
            case ["rses"]:
                return [recorded("/rses/", rse="A", vo="def") | {"rse": name} for name in self.stores]
            case ["rses", store]:
                rse = recorded("/rses/NEW", rse="NEW")
                on = {f"availability_{one}": store != "SHUT" for one in ("read", "write", "delete")}
                web = rse["protocols"][0] | {"port": self.server_port}
                return [rse | on | {"rse": store, "protocols": [web, *(web | one for one in self.protocols)]}]
            case ["rses", store, "attr"]:
                return [self.attributes_of(store)]
            case ["rses", _, "qos_policy"] | ["meta_conventions"]:
                return [[]]
            case ["rses", store, "lfns2pfns"]:
                return [{did: self.url(store, did.partition(":")[2]) for did in query["lfn"]}]
            case ["rules", _, "locks"]:
                return [{"name": name, "rse": store} for name, stores in self.files.items() for store in stores]
            case ["accounts"]:
                return [{"account": self.name}] if self.status == "ACTIVE" else []
            case ["accounts", name]:
                status = self.status if name == self.name else "ACTIVE"
                return [recorded("/accounts/mei") | {"account": name, "email": None, "status": status}]
            case ["accounts", _, "attr"]:
                return [self.attributes]
            case ["accounts", _, "identities"]:
                return [{"type": "OIDC", "identity": f"SUB={self.name}, ISS=https://iam.example.org/"}]
            case ["accounts", _, "limits", "local"]:
                return [dict.fromkeys("AB", self.limit)]
            case ["accounts", _, "limits", "global"]:
                return [{where: {"limit": size} for where, size in self.shared_limits.items()}]
            case ["scopes", "owner"]:
                return [[{"scope": self.name, "account": self.name}] if self.owns else []]
            case ["dids", _, "dids", "search"]:
                return list(self.files) if query["type"] == ["file"] else ["run"]
            case ["dids", "bulkmeta"]:
                return list(map(self.described, names))
            case ["dids", _, "run", "dids"]:
                return [{"scope": self.name, "name": name} for name in self.files]
            case ["replicas", "list"]:
                return [self.listed(name, body.get("schemes")) for name in names]
            case ["rules"]:
                return self.rules
            case ["subscriptions"]:
                if not self.subscriptions:
                    raise SubscriptionNotFound("Subscription for account '*' named 'None' not found")
                return self.subscriptions
            case ["export"]:
                return [{"rses": {}, "distances": {}}]
            case ["lifetime_exceptions"]:
                return []
            case ["opendata", "dids"]:
                return [recorded("/opendata/dids")]
        return [{}]


class Answering(Replying):
    def do_GET(self):
        url, body = urlsplit(self.path), self.body()
        if url.path == self.server.failing:
            return self.reply(500, "")
        try:
            return self.reply(200, "\n".join(map(json.dumps, self.server.values(url.path, parse_qs(url.query), body))))
        except KestrelError as refusal:
            return self.reply(refusal.status, "", type(refusal).__name__)

    do_POST = do_GET


@contextmanager
def small_rucio(cluster, folder):
    with SmallRucio(cluster, folder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        server.add_file("first")
        yield server
        server.shutdown()
