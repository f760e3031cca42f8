"""Cuts processes of a one-machine cluster off, by dropping their packets. It works only in a network namespace of its own."""

import os
import subprocess
import sys
import threading
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

_OUTER = "LAB_OUTER_NETWORK"


def inside():
    return os.environ.get(_OUTER) not in (None, os.readlink("/proc/self/ns/net"))


def enter():
    """Starts this script again in a new namespace, which has only a loopback. Returns False if it cannot: that takes root and nft."""
    if inside():
        return subprocess.run(["ip", "link", "set", "lo", "up"], check=True) and True
    with suppress(OSError):
        if (
            subprocess.run(["unshare", "--net", "nft", "add", "table", "inet", "trial"], capture_output=True).returncode
            == 0
        ):
            os.execvpe(
                "unshare",
                ["unshare", "--net", sys.executable, *sys.argv],
                os.environ | {_OUTER: os.readlink("/proc/self/ns/net")},
            )
    return False


def _nft(text):
    assert inside()
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def family(pids):
    """With their children."""
    found = list(pids)
    for pid in pids:
        with suppress(OSError):
            found += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return found


def sockets(pids):
    """(own port, peer's port) of each. A listener's peer is 0."""
    inodes = set()
    for pid in family(pids):
        with suppress(OSError):
            for number in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    inodes.add(os.readlink(f"/proc/{pid}/fd/{number}"))
    rows = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    return {(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if f"socket:[{row[9]}]" in inodes}


@contextmanager
def cut(pids, only=None):
    """From everyone else, or `only` from those ports. A connection that they open meanwhile works for up to 0.1 s."""
    table, over, known = f"cut{uuid.uuid4().hex}", threading.Event(), set()
    _nft(f"""table inet {table} {{
        set pairs {{ type inet_service . inet_service; }}; set doors {{ type inet_service; }}; set own {{ type inet_service; }}
        chain arriving {{ type filter hook input priority 0; tcp sport . tcp dport @pairs drop; tcp dport @doors tcp sport != @own drop; }}
    }}""")

    def follow():
        while not over.is_set():
            now = sockets(pids)
            own = {port for port, _ in now}
            due = set() if only else {("doors" if not peer else "own", str(port)) for port, peer in now}
            for port, peer in now:
                if peer in only if only else peer and peer not in own:
                    due |= {("pairs", f"{port} . {peer}"), ("pairs", f"{peer} . {port}")}
            if due - known:
                _nft("\n".join(f"add element inet {table} {name} {{ {value} }}" for name, value in due - known))
                known.update(due)
            over.wait(0.1)

    follower = threading.Thread(target=follow, daemon=True)
    follower.start()
    try:
        yield
    finally:
        over.set()
        follower.join()
        _nft(f"delete table inet {table}")
