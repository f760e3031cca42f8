"""Stand-in processes, forked from one that has done their imports, which take longer than most tests."""

import atexit
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from functools import cache

import psutil

from kestrel.standin.server import serve

_one_at_a_time = threading.Lock()


class Forked:
    """As much of `Popen` as is needed, for a process that is not our child."""

    def __init__(self, pid):
        self.pid, self._process = pid, None
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(pid)

    def poll(self):
        return None if self._process and self._process.is_running() else "unknown"

    def kill(self):
        with suppress(psutil.NoSuchProcess):
            if self._process:
                self._process.kill()

    def wait(self):
        return self._process and self._process.wait()


def fork_standin(spec, prelude):
    """It gets today's environment and standard error, as a child would, and runs the code in `prelude` first."""
    with _one_at_a_time:
        channel = _channel()
        socket.send_fds(channel, [b"."], [2])
        with channel.makefile("rwb") as stream:
            pickle.dump((spec, prelude, dict(os.environ)), stream)
            stream.flush()
            return Forked(pickle.load(stream))


@cache
def _channel():
    ours, theirs = socket.socketpair()
    with theirs:
        process = subprocess.Popen([sys.executable, "-P", __file__], stdin=theirs)
    atexit.register(lambda: (ours.close(), process.kill(), process.wait()))
    return ours


def _fork_on_request(channel):
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # So that the dead leave no zombies.
    while errors := socket.recv_fds(channel, 1, 1)[1]:
        with channel.makefile("rb") as stream:
            spec, prelude, environment = pickle.load(stream)
        if not (pid := os.fork()):
            channel.close()
            os.open(os.devnull, os.O_RDONLY)  # Or a socket would be descriptor 0, which libuv dies rather than close.
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            os.dup2(errors[0], 2)
            os.environ.clear()
            os.environ.update(environment)
            exec(prelude, {})
            return serve(spec)
        os.close(errors[0])
        channel.sendall(pickle.dumps(pid))


if __name__ == "__main__":
    _fork_on_request(socket.socket(fileno=0))
