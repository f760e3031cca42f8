"""Keeps Rucio's client on this machine. Left alone, it opens a socket towards a public address to learn its own."""

import sys

LOOPBACK = (None, "127.0.0.1", "::1", "localhost")


def refuse_other_hosts(event, arguments):
    if event in ("socket.connect", "socket.sendto") and isinstance(arguments[1], tuple):
        host = arguments[1][0]
    elif event in ("socket.getaddrinfo", "socket.gethostbyname"):
        host = arguments[0]
    else:
        return
    if host not in LOOPBACK:
        raise OSError(f"Tests may reach only loopback, not {host}.")


sys.addaudithook(refuse_other_hosts)
