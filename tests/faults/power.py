"""A machine whose power can be cut. Its folder is a file system, in its own mount namespace. It needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
import sys
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from kestrel.launcher.processes.roster import Roster, wait_until_gone
from tests.support.cluster import wait_until

STOPPING_SECONDS = 90  # After which systemd would kill what is left.
_SHUT_DOWN, _FLUSHING_NOTHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, with which file systems test their own recovery.


def available():
    with tempfile.TemporaryDirectory() as folder, suppress(OSError):
        (root := Path(folder, "machines", "probe")).mkdir(parents=True)
        probe = ["unshare", "--mount", sys.executable, "-m", __name__, root]
        return subprocess.run(probe, capture_output=True, cwd=Path(__file__).parents[2]).returncode == 0
    return False


class Disk:
    def __init__(self, root, system="ext4"):
        self._root, self._system = root, system
        self._as_deployed = root.parents[1] / "disks" / root.name
        self._image = root.parents[1] / "disks" / f"{root.name}.img"

    def install(self):
        """Puts a new disk under the machine's folder, holding what was deployed there."""
        if not self._as_deployed.exists():
            shutil.copytree(self._root, self._as_deployed, symlinks=True)
        self._image.unlink(missing_ok=True)
        if self._system == "xfs":  # It begins empty.
            subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={self._image},size=1g"], check=True)
        else:
            subprocess.run(["mkfs.ext4", "-q", "-d", self._as_deployed, self._image, "8G"], check=True)
        self.mount()
        shutil.copystat(self._as_deployed, self._root)

    def mount(self):
        options = "loop,discard" + ",noinit_itable" * (self._system == "ext4")
        subprocess.run(["mount", "-o", options, self._image, self._root], check=True)

    def flush(self):
        subprocess.run(["sync", "--file-system", self._root], check=True)

    def unmount(self):
        subprocess.run(["umount", self._root], check=True)

    def cut_power(self):
        """Whatever was not synced is lost, and the processes that work in the folder are killed."""
        self.shut_down()
        wait_until(self._kill_and_unmount)

    def shut_down(self):
        """From now on nothing reaches the disk."""
        descriptor = os.open(self._root, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if not self._image.samefile(backing.read_text().strip()):  # On any other disk, this would be a disaster.
                raise RuntimeError(f"{self._root} is not on {self._image}")
            fcntl.ioctl(descriptor, _SHUT_DOWN, struct.pack("I", _FLUSHING_NOTHING))
        finally:
            os.close(descriptor)

    def _kill_and_unmount(self):
        for process in psutil.process_iter():
            with suppress(OSError, psutil.Error):
                if Path(os.readlink(f"/proc/{process.pid}/cwd")).is_relative_to(self._root):
                    process.kill()
        return subprocess.run(["umount", self._root], capture_output=True).returncode == 0


@contextmanager
def off(directory, *, destroyed):
    """The machine then starts as it did before: on the same disk or, if destroyed, as a new one."""
    supervisor = Roster.load(directory).find_supervisor()
    command, environment, disk = supervisor.cmdline(), supervisor.environ(), Disk(directory.root)
    supervisor.kill()
    disk.cut_power()
    try:
        yield
    finally:
        disk.install() if destroyed else disk.mount()
        _start(directory, command, environment)


@contextmanager
def shut_down(directory, *, everything):
    """SIGTERM for the supervisor, and perhaps for all beneath it in the same moment. It needs no disk of its own."""
    supervisor = Roster.load(directory).find_supervisor()
    command, environment = supervisor.cmdline(), supervisor.environ()
    processes = [supervisor, *supervisor.children(recursive=True)]
    for process in processes if everything else [supervisor]:
        with suppress(psutil.Error):
            process.terminate()
    try:
        yield
        assert wait_until_gone(processes, STOPPING_SECONDS), f"SIGTERM did not end all of {processes}"
    finally:
        _start(directory, command, environment)


def _start(directory, command, environment):
    with directory.log("supervisor").open("a") as log:
        subprocess.Popen(command, env=environment, stdout=log, stderr=log)


if __name__ == "__main__":
    Disk(Path(sys.argv[1])).install()
