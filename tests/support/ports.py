"""Keeps a cluster's ports from other clusters for longer than the minute of `free_ports`, also while it is down."""

import socket
import threading
from contextlib import suppress

from kestrel.launcher.processes.ports import _reserve, free_ports

UNUSED_ADDRESS = "127.0.0.254"
MOST_HELD = 120  # The latest. No test has more.
SPAN = 5  # Further stand-ins and cells of a machine count up from a cluster file's port.
_held, _lock = {}, threading.Lock()


def hold(ports):
    """Nothing listens, so servers bind and callers are refused as before."""
    with _lock:
        for port in ports:
            _held[port] = _held.pop(port, None) or _holder(port)
        while len(_held) > MOST_HELD:
            _held.pop(next(iter(_held))).close()


def held_ports(count):
    """For servers that a test stops and starts again."""
    hold(ports := free_ports(count))
    return ports


def for_cluster_file():
    """Its [ports], by name."""
    return {name: _span() for name in ("api", "postgres", "patroni", "etcd", "etcd_peer", "stores")}


def _holder(port):
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    with suppress(OSError):  # A server has it at every address, or this system has only one for loopback.
        holder.bind((UNUSED_ADDRESS, port))
    return holder


def _span():
    while True:
        [first] = free_ports(1)
        if all(map(_reserve, range(first + 1, first + SPAN))):
            hold(range(first, first + SPAN))
            return first
