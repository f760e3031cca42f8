"""Separate machines on one: each has its own mounts, name and network, on a closed bridge. Needs root."""

import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from tests.support.cluster import wait_until

REPOSITORY = Path(__file__).parents[2]
_DEVICE = "kestrel0"
_OWN = ["--net", "--mount", "--uts"]
_NOBODY = "02:00:00:00:00:01"


def available():
    probe = ["unshare", "--net", "--mount", "ip", "link", "add", "name", "one", "type", "veth", "peer", "name", "two"]
    with suppress(OSError):
        return os.geteuid() == 0 and subprocess.run(probe, capture_output=True).returncode == 0
    return False


def _ip(prefix, *commands):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def _namespace():
    """Yields the process that holds it open, and the prefix that runs a command in it."""
    with subprocess.Popen(["unshare", *_OWN, "cat"], stdin=subprocess.PIPE, cwd=REPOSITORY) as holder:
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "cat\n")
        yield holder.pid, ["nsenter", f"--target={holder.pid}", *_OWN, "--wd"]


@contextmanager
def machines(hosts, far=(), round_trip=0.0):
    """Yields each host's command prefix. The hosts are addresses of one /24 network. Those `far` are a second site."""
    with ExitStack() as stack:
        _, switch = stack.enter_context(_namespace())
        _ip(switch, "link add name switch type bridge", "link set dev switch up")
        if far:
            _ip(switch, "link add name far type bridge", "link set dev far up")
            argv = [*switch, sys.executable, "-m", "tests.faults.long_line", str(round_trip / 2)]
            line = stack.enter_context(subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            line.stdout.readline()
            _ip(switch, "link set dev line0 master switch up", "link set dev line1 master far up")
        prefixes = {}
        for number, host in enumerate(hosts):
            pid, prefixes[host] = stack.enter_context(_namespace())
            subprocess.run([*prefixes[host], "hostname", f"machine-{number}"], check=True)
            _ip(
                switch,
                f"link add name port{number} type veth peer name {_DEVICE} netns {pid}",
                f"link set dev port{number} master {'far' if host in far else 'switch'} up",
            )
            _ip(
                prefixes[host],
                f"address add {host}/24 dev {_DEVICE}",
                f"link set dev {_DEVICE} up",
                "link set dev lo up",
                "rule add pref 100 lookup local",  # Makes room for the rules that drop what comes in.
                "rule del pref 0",
            )
        yield prefixes


@contextmanager
def cut(peers, *, incoming, outgoing):
    """Drops packets silently. It fails outside one of our namespaces, which alone have that device."""
    _ip([], f"link set dev {_DEVICE} up")
    rules = [f"pref 10 from {peer} iif {_DEVICE} blackhole" for peer in peers if incoming]
    neighbours = [f"{peer} lladdr {_NOBODY} dev {_DEVICE}" for peer in peers if outgoing]
    _ip([], *(f"rule add {rule}" for rule in rules), *(f"neighbour replace {each}" for each in neighbours))
    try:
        yield
    finally:
        _ip([], *(f"rule del {rule}" for rule in rules), *(f"neighbour del {each}" for each in neighbours))
