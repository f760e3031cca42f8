"""What the stores hold, seen behind Kestrel's back."""

import time
import zlib
from contextlib import suppress
from uuid import uuid4

import requests

from kestrel.launcher.planning.certificates import Authority
from tests.outside.facts import did_at
from tests.outside.users import STORES
from tests.support.seaweed import Seaweed
from tests.support.xrootd import running_xrootd

REAL = XROOTD, S3 = "B", "P2"
_FILES = "ann/*/file-*"


class Stores:
    def __init__(self, cluster, record):
        self._cluster, self._record, self._looks = cluster, record, {}
        self._roots = {store: cluster.directory.store_root(store) for store in STORES}

    def add_real_ones(self, stack, folder):
        cluster = self._cluster
        identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
        site = stack.enter_context(running_xrootd(folder / "xrootd", cluster.url, identity))
        bucket = stack.enter_context(Seaweed(folder / "s3", identity)).bucket()
        cluster.cli("store", "add", XROOTD, "--kind", "xrootd", "--url", site.store.url)
        cluster.cli("store", "add", S3, "--kind", "s3", "--url", bucket.store.url, "--keys", bucket.server.keys_file)
        for store, root in (XROOTD, site.root), (S3, bucket.root):
            cluster.cli("store", "set", store, "--settling", "0s", "--attribute", f"site=at-{store}")
            self._roots[store], self._looks[store] = root, (time.time(), set())

    def paths(self, store):
        root = self._roots[store]
        return {getattr(file, "path", None) or str(file.relative_to(root)) for file in root.glob(_FILES)}

    def dids(self, store):
        return {*map(did_at, self.paths(store))}

    def plant(self, store):
        """Puts a dark file at a stand-in."""
        file = self._roots[store] / (path := f"ann/stray/file-{uuid4().hex[:12]}")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(path)
        self._record.add("planted", time.time(), store=store, path=path)
        return did_at(path)

    def lose(self, store, did):
        for path in (path for path in self.paths(store) if did_at(path) == did):
            self._record.add("damaged", time.time(), store=store, path=path)
            (self._roots[store] / path).unlink(missing_ok=True)

    def watch(self):
        """A real server has no log of ours. So a change there is dated between two listings, and has no checksum."""
        time.sleep(0.1)
        for store, (then, before) in self._looks.items():
            with suppress(OSError, requests.RequestException):
                _, paths = self._looks[store] = time.time(), self.paths(store)
                for path in paths ^ before:
                    self._record.add(
                        "stored" if path in paths else "deleted", then, store=store, path=path, adler32=None
                    )

    def copy_logs(self):
        for store in self._cluster.stores:
            sums = {}  # A move's line may have none.
            for line in (line for line in self._cluster.store_log(store) if line.outcome == "ok"):
                sums[line.path] = line.adler32 or sums.get(line.source, 0)
                facts = {"ended": line.time, "store": store, "adler32": f"{sums[line.path]:08x}"}
                self._record.add("deleted" if line.op == "delete" else "stored", line.time, path=line.path, **facts)
                if line.op == "move":
                    self._record.add("deleted", line.time, path=line.source, **facts)

    def read_all(self):
        for store in STORES:
            for path in self.paths(store):
                with suppress(FileNotFoundError, requests.HTTPError):
                    adler32 = f"{zlib.adler32((self._roots[store] / path).read_bytes()):08x}"
                    self._record.add("found", time.time(), store=store, path=path, adler32=adler32)
