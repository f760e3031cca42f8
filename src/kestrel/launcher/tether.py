"""Runs a program that is killed when the process that started it ends, however that ends.

Arguments: that process's id, and the program with its own. This file must stay where it is, since the processes
of 0.5 run it by its path after this release is installed over them.
"""

import ctypes
import os
import signal
import sys
from pathlib import Path

_PR_SET_PDEATHSIG = 1


def command(*argv: str | Path) -> list[str]:
    """Start it from the main thread, since Linux ties it to the thread."""
    return [sys.executable, "-I", "-S", "-c", _SOURCE, str(os.getpid()), *map(str, argv)]


if __name__ == "__main__":
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that.
    if os.getppid() == int(sys.argv[1]):
        os.execvp(sys.argv[2], sys.argv[2:])
else:
    _SOURCE = Path(__file__).read_text()  # An install removes the file for some seconds.
