"""Loopback ports."""

import secrets
import socket
from collections.abc import Iterable
from itertools import islice

from kestrel.launcher.errors import LaunchError

# Below the range from which systems number outgoing connections, so that none of those can take the port of a
# process that is being restarted.
_RANGE = range(10_000, 32_768)


def free_ports(count: int) -> list[int]:
    """For the next minute, no other caller on this machine is given the same ports."""
    ports = list(islice(filter(_reserve, (secrets.choice(_RANGE) for _ in _RANGE)), count))
    if len(ports) < count:
        raise LaunchError(f"There are too few free ports from {_RANGE.start} to {_RANGE.stop} on this machine.")
    return ports


def require_free(host: str, ports: Iterable[int]) -> None:
    for port in ports:
        try:
            socket.create_server((host, port)).close()
        except OSError as error:
            raise LaunchError(
                f"This cluster needs port {port} on {host}, and cannot have it: {error.strerror}"
            ) from None


def _reserve(port: int) -> bool:
    """Leaves a closed connection on the port. A server may bind it all the same, but this strict bind may not."""
    with socket.socket() as listener:
        try:
            with socket.socket() as probe:  # It fails if any address of this machine has the port.
                probe.bind(("", port))
            listener.bind(("127.0.0.1", port))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.listen()
        except OSError:
            return False
        with socket.create_connection(("127.0.0.1", port)):
            listener.accept()[0].close()
    return True
