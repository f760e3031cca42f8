"""Builds the benchmark's stores and load, which are written in Go, and prints their folder.

They are built on first use anyway. Do it beforehand for machines with no network, and copy `build/` to them.
"""

import hashlib
import os
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

from kestrel.launcher.processes import binaries

GO = "go-nocgo 1.26.*"  # Its JSON package is an experiment, which another version may change.
SOURCES = Path(__file__).with_name("go")
BUILT = Path(__file__).parents[2] / "build" / "mix"
HOOK = "KESTREL_STANDIN"  # Names a program that a cluster runs in place of its own stand-in.


def program(name):
    """`store` or `load`."""
    sources = b"".join(file.read_bytes() for file in sorted(SOURCES.rglob("*")) if file.is_file())
    folder = BUILT / hashlib.sha256(GO.encode() + sources).hexdigest()[:12]
    if not folder.exists():
        _build(folder)
    return folder / name


def _build(folder):
    variables = {"CGO_ENABLED": "0", "GOEXPERIMENT": "jsonv2", "GOTOOLCHAIN": "local", "GOROOT": "", "GOFLAGS": ""}
    BUILT.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=BUILT) as scratch:
        command = binaries.install(GO) / "go", "build", "-buildvcs=false", "-trimpath", "-o", f"{scratch}/new/", "./..."
        subprocess.run(command, cwd=SOURCES, env=os.environ | variables, check=True)
        with suppress(OSError):  # Another run has built the same meanwhile.
            Path(scratch, "new").rename(folder)


if __name__ == "__main__":
    print(program("store").parent)
