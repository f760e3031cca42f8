"""Runs Patroni so that it leaves a silent etcd member after a second, however long it keeps trying them all.

Patroni divides `retry_timeout` among the members, and has no other setting. With a short one, a primary steps down
because etcd is electing a leader. With a long one, a frozen member delays every failover.
"""

from typing import Any

from patroni.__main__ import main  # type: ignore[import-untyped]
from patroni.dcs.etcd import AbstractEtcdClientWithFailover as Client  # type: ignore[import-untyped]

A_ROUND = 3.0  # Seconds, for three members.

_divide = Client._calculate_timeouts


def _divide_a_round(client: Client, members: int, timeout: float | None = None) -> Any:
    return _divide(client, members, min(timeout or client.read_timeout, A_ROUND))


if __name__ == "__main__":
    Client._calculate_timeouts = _divide_a_round
    main()
