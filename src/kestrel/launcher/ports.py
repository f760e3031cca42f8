"""Free loopback ports."""

import random
import socket
from contextlib import ExitStack, suppress

# Below the range from which systems number outgoing connections, so that none of those can take the port of a
# process that is being restarted.
_RANGE = range(10_000, 32_768)


def free_ports(count: int) -> list[int]:
    ports: list[int] = []
    with ExitStack() as held:
        for port in random.SystemRandom().sample(_RANGE, len(_RANGE)):
            if len(ports) == count:
                break
            with suppress(OSError):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
                ports.append(port)
    return ports
