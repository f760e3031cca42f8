"""Two ways to make a machine's clock wrong."""

import struct
import subprocess
import time
from pathlib import Path


def preloaded(folder, host):
    """The environment that gives processes a clock of their own, set by `file_clock`. It does not reach etcd."""
    library, file = folder / "skewed_clock.so", folder / f"{host}.clock"
    if not library.exists():
        source = Path(__file__).with_name("skewed_clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"], check=True)
    file.write_bytes(bytes(8))
    return {"LD_PRELOAD": str(library), "SKEWED_CLOCK": str(file)}


def file_clock(path):
    def set_clock(seconds):
        with open(path, "r+b") as file:
            file.write(struct.pack("q", seconds))

    return set_clock


def system_clock(folder):
    """Only for a machine that is given over to the test. It puts right a clock that an interrupted run left wrong."""
    folder.mkdir(parents=True, exist_ok=True)
    error = folder / "clock-error"

    def set_clock(seconds):
        if step := seconds - (int(error.read_text()) if error.exists() else 0):
            error.write_text(str(seconds))
            time.clock_settime(time.CLOCK_REALTIME, time.time() + step)

    set_clock(0)
    return set_clock
