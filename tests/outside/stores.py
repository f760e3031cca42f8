"""What the stores hold, seen behind Kestrel's back."""

import os
import threading
import time
import zlib
from contextlib import ExitStack, contextmanager, suppress
from urllib.parse import urlsplit
from uuid import uuid4

import requests

from kestrel.launcher.planning.certificates import Authority
from tests.faults.power import Disk
from tests.outside.facts import did_at
from tests.outside.users import STORES
from tests.support.seaweed import Seaweed
from tests.support.stored import glob_at
from tests.support.xrootd import _running, running_xrootd

REAL = XROOTD, S3 = "B", "P2"
_FILES = "ann/*/file-*"


class Stores:
    def __init__(self, cluster, record):
        self._cluster, self._record, self._looks = cluster, record, {}
        self._roots = {store: cluster.directory.store_root(store) for store in STORES}
        self._watching = threading.Lock()

    def _identity(self, folder):
        directory = self._cluster.directory
        return Authority(directory.authority(directory.identity)).issue(folder / "tls")

    def add_real_ones(self, stack, folder):
        cluster, identity = self._cluster, self._identity(folder)
        site = stack.enter_context(running_xrootd(folder / "xrootd", cluster.url, identity))
        bucket = stack.enter_context(Seaweed(folder / "s3", identity)).bucket()
        cluster.cli("store", "add", XROOTD, "--kind", "xrootd", "--url", site.store.url)
        cluster.cli("store", "add", S3, "--kind", "s3", "--url", bucket.store.url, "--keys", bucket.server.keys_file)
        for store, root in (XROOTD, site.root), (S3, bucket.root):
            cluster.cli("store", "set", store, "--settling", "0s", "--attribute", f"site=at-{store}")
            self._roots[store], self._looks[store] = root, (time.time(), set())

    def add_xrootd_on_a_disk(self, stack, folder, settling):
        cluster, identity = self._cluster, self._identity(folder)
        (root := folder / "machines" / XROOTD).mkdir(parents=True)
        self._disk, self._canary = Disk(root), root / "canary"
        self._disk.install()
        stack.callback(self._disk.unmount)
        self._server = stack.enter_context(ExitStack())
        self._site = site = self._server.enter_context(running_xrootd(root / "xrootd", cluster.url, identity))
        cluster.cli("store", "add", XROOTD, "--kind", "xrootd", "--url", site.store.url)
        cluster.cli("store", "set", XROOTD, "--settling", f"{settling}s", "--attribute", f"site=at-{XROOTD}")
        cluster.wait_until(lambda: cluster.sql("SELECT FROM stores WHERE name = %s AND moves_safely", [XROOTD]), 180)
        self._roots[XROOTD], self._looks[XROOTD] = site.root, (time.time(), set())

    def flush_xrootd(self):
        """It then writes a file that nobody syncs, to show that the next cut is real."""
        self._canary.unlink(missing_ok=True)
        self._disk.flush()
        self._canary.write_text("unsynced")

    @contextmanager
    def xrootd_without_power(self):
        """What its disk has lost is found by comparing the bytes. It may also have forgotten a deletion."""
        self._server.close()
        self.watch()
        with self._watching:
            began, before = time.time(), self._sums(XROOTD)
            self._disk.shut_down()
            self._disk.unmount()
            self._disk.mount()
            self._record.add("canary", began, lost=not (self._canary.exists() and self._canary.read_text()))
            after = self._sums(XROOTD)
            for path, _ in before.items() - after.items():
                self._record.add("damaged", began, ended=began, store=XROOTD, path=path)
            for path in after.keys() - before.keys():
                self._record.add("revived", began, store=XROOTD, path=path)
            self._looks[XROOTD] = time.time(), {*after}
        try:
            yield
        finally:
            self._server.enter_context(_running("xrootd", self._site.state, urlsplit(self._site.store.url).port))

    def paths(self, store):
        root = self._roots[store]
        return {getattr(file, "path", None) or str(file.relative_to(root)) for file in glob_at(root, _FILES)}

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

    def rot(self, store, did):
        """Its store goes on giving the checksum that it has cached."""
        for path in (path for path in self.paths(store) if did_at(path) == did):
            before = (file := self._roots[store] / path).stat()
            self._record.add("damaged", time.time(), store=store, path=path, rotten=True)
            with file.open("r+b") as opened:
                first = opened.read(1)
                opened.seek(0)
                opened.write(bytes([first[0] ^ 1]))
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))

    def watch(self):
        """A real server has no log of ours. So a change there is dated between two listings, and has no checksum."""
        time.sleep(0.1)
        for store in self._looks:
            with self._watching, suppress(OSError, requests.RequestException):
                then, before = self._looks[store]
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

    def _sums(self, store):
        sums = {}
        for path in self.paths(store):
            with suppress(FileNotFoundError, requests.HTTPError):
                sums[path] = f"{zlib.adler32((self._roots[store] / path).read_bytes()):08x}"
        return sums

    def read_all(self):
        for store in STORES:
            for path, adler32 in self._sums(store).items():
                self._record.add("found", time.time(), store=store, path=path, adler32=adler32)
