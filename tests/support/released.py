"""A cluster run by the code of a release, taken from git, for testing that today's code carries it over."""

import inspect
import io
import os
import subprocess
import tarfile
import zlib
from pathlib import Path
from types import MappingProxyType

import pytest

from kestrel.launcher.processes import ports
from tests.support.cluster import Cluster

RELEASES = "0c053eb", "44018e1", "314d8600", "198365fd", "f1f6b50d", "80ed08e3"
RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4, RELEASE_0_5, RELEASE_0_6 = RELEASES
SINCE_0_3, SINCE_0_4 = RELEASES[2:], RELEASES[3:]
# Each release with the numbers of cells that it could have.
FORMATS = [*((commit, 1) for commit in RELEASES), *((commit, 3) for commit in SINCE_0_4)]
GRID = """
[stores.A]
[stores.B]
[stores.SICK]
[stores.TAPE]
type = "tape"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
[accounts.ada]
password = "ada's password"
scopes = ["ada"]
quotas = { "*" = "1GB", "B" = "1MB" }
"""
SETTINGS = {"upload.keep": "0s"}
DATASETS = ("copied", "taped", "held", "erased", "waiting", "dated", "scheduled", "stuck", "unevaluated")


def released_source(folder, commit):
    """Unpacks the release's src/ in the folder, and returns it."""
    archive = subprocess.run(["git", "archive", commit, "src"], cwd=Path(__file__).parents[2], capture_output=True)
    if archive.returncode:
        pytest.skip(f"this needs the commit {commit}, and so a clone with its history")
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as tar:
        tar.extractall(folder, filter="data")
    [module] = folder.glob("src/kestrel/launcher/**/ports.py")
    with module.open("a") as own:  # Or it could take another test's ports.
        own.write(inspect.getsource(ports._reserve))
    return folder / "src"


class ReleasedCluster(Cluster):
    """Its processes and its `cli` are the release's until `upgrade`. Its `client` is always today's."""

    usual = MappingProxyType({})  # A release knows none of them.

    def __init__(self, folder, settings=SETTINGS, *, grid=GRID, commit=RELEASE_0_1, ha=False, cells=1):
        super().__init__(folder, settings, grid=grid, ha=ha, cells=cells)
        self.commit = commit
        self._source = released_source(self.dir / "release", commit)
        self.contents = {}  # Of each file that `populate` has uploaded, by DID.
        self.open_upload = None  # The ticket of demo:open, whose bytes are yet to be sent.

    @property
    def environment(self):
        return super().environment | ({"PYTHONPATH": str(self._source)} if self._source else {})

    def install(self):
        """Today's code, without starting it."""
        self.stop()
        self.use_today()

    def use_today(self):
        """For the commands that follow."""
        self._source = None

    def upgrade(self):
        self.install()
        self.start()

    def populate(self, backup=None):
        """Leaves the cluster stopped in the middle of its work, as it is in the backup. The store SICK is down.

        Each of DATASETS is in the scope demo, with two files, and in the state that its name says.
        """
        self.cli("subscription", "add", "raw", "one copy at B", "--match", r"pattern=raw\.")
        for name in (*DATASETS, "raw.1"):
            self._upload(name, *["--no-rule"] * (name == "held"))
        self.cli("metadata", "set", "demo:copied", "run=7", "period=2024A")
        self.cli("dataset", "create", "demo:all", "--container")
        self.cli("dataset", "attach", "demo:all", "demo:copied")
        self.cli("rule", "add", "demo:all", "one copy at B", "--account", "ada", "--wait")
        self.cli("rule", "add", "demo:taped", "one copy on tape", "--wait")
        self.cli("rule", "add", "demo:dated", "one copy at B, delete after 30 days", "--wait")
        self.client.wait(self.client.add_rule("demo:waiting", where="B", locked=True).id, timeout=60)
        self.cli("dataset", "lifetime", "demo:scheduled", "30d")
        self.erase("demo:erased")
        self.erase("demo:waiting")
        self.wait_until(lambda: len(self.json("held", "files")) == 4)  # Those of `held` and of `erased`.
        self.fault("SICK", "down")
        self.client.add_rule("demo:stuck", where="SICK")
        self.wait_until(lambda: self.sql("SELECT FROM tasks WHERE job = 'copy' AND attempts > 0"))
        content = self.contents["demo:open"] = os.urandom(1000)
        file = {"did": "demo:open", "bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
        [self.open_upload] = self.client.post("/v1/uploads", {"store": "A", "files": [file]})
        with self.held("evaluator"):
            self.client.add_rule("demo:unevaluated", where="B")
            if backup:
                self.cli("backup", backup)
            self.stop()

    def erase(self, did):
        """Only since 0.5 does the command ask first."""
        self.cli("erase", did, *["--yes"] * (self.commit not in RELEASES[:4]))

    def _upload(self, name, *options):
        (folder := self.dir / "sent" / name).mkdir(parents=True)
        for number in (1, 2):
            content = self.contents[f"demo:{name}-{number}"] = os.urandom(1000 * number)
            (folder / f"{name}-{number}").write_bytes(content)
        self.cli("upload", *folder.iterdir(), "--to", "A", "--dataset", f"demo:{name}", *options)
