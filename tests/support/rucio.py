"""The unmodified Rucio client, run in processes of its own that can reach only loopback."""

import os
import pickle
import subprocess
import sys
from pathlib import Path

# The client reads its configuration once per process, so each account's Python API lives in a child.
_CHILD = """
import inspect, pickle, sys
from rucio.client import Client
from rucio.client.downloadclient import DownloadClient
from rucio.client.uploadclient import UploadClient
answers, sys.stdout = sys.stdout.buffer, sys.stderr
while sys.stdin.buffer.peek():
    name, arguments, options = pickle.load(sys.stdin.buffer)
    try:
        kind = UploadClient if name == "upload" else DownloadClient if name.startswith("download") else Client
        result = getattr(kind(), name)(*arguments, **options)
        answer = None, list(result) if inspect.isgenerator(result) else result
    except Exception as error:
        answer = f"{type(error).__name__}: {error}", None
    pickle.dump(answer, answers)
    answers.flush()
"""

# The command, which stops between writing a file and registering it until its input ends.
_HELD = """
import runpy, sys
from rucio.client.uploadclient import UploadClient
register = UploadClient._register_file
def held(*arguments, **options):
    print("written", flush=True)
    sys.stdin.read()
    return register(*arguments, **options)
UploadClient._register_file = held
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


class RucioError(Exception):
    """Its text is the name of the client's exception, and then its message."""


class Rucio:
    """`cli` runs the command. Any other method is that of Rucio's Client, UploadClient or DownloadClient."""

    def __init__(self, folder, url, ca_file, account, username=None, password=None, **environment):
        folder.mkdir(parents=True, exist_ok=True)
        login = f"userpass\nusername = {username or account}\npassword = {password}" if password else "oidc"
        (folder / "rucio.cfg").write_text(
            f"[client]\nrucio_host = {url}\nauth_host = {url}\nca_cert = {ca_file}\n"
            f"account = {account}\nauth_type = {login}\n"
        )
        self._environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(folder),
            "TMPDIR": str(folder),
            "RUCIO_CONFIG": str(folder / "rucio.cfg"),
            "PYTHONPATH": str(Path(__file__).with_name("loopback_only")),
            "PYTHONWARNINGS": "ignore",
            **environment,
        }
        self._child = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self._child:
            self._child.kill()
            self._child.communicate()

    def start(self, *arguments):
        """The command, to be talked to while it runs."""
        command = [sys.executable, "-u", Path(sys.executable).with_name("rucio"), *arguments]
        return subprocess.Popen(
            command, env=self._environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def start_held(self, *arguments):
        """`upload --register-after-upload`. It prints "written", and registers once its input is closed."""
        command = [sys.executable, "-c", _HELD, Path(sys.executable).with_name("rucio"), *map(str, arguments)]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        return subprocess.Popen(command, env=self._environment, text=True, **pipes)

    def run(self, *arguments):
        command = [sys.executable, Path(sys.executable).with_name("rucio"), *map(str, arguments)]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True)

    def cli(self, *arguments, succeeds=True):
        """What it printed. Some commands exit 0 when they fail, so an error in the output counts as failure too."""
        done = self.run(*arguments)
        output = done.stdout + done.stderr
        assert (done.returncode == 0 and "ERROR" not in done.stderr) == succeeds, output
        return done.stdout if succeeds else output

    def __getattr__(self, name):
        def call(*arguments, **options):
            self._child = self._child or subprocess.Popen(
                [sys.executable, "-c", _CHILD], env=self._environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            pickle.dump((name, arguments, options), self._child.stdin)
            self._child.stdin.flush()
            error, result = pickle.load(self._child.stdout)
            if error:
                raise RucioError(error)
            return result

        return call
