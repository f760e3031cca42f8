"""Runs Patroni with the changes for which it has no settings, and seals the disk when it has stopped."""

import sys
from pathlib import Path
from typing import Any

import msgspec
from patroni.__main__ import main  # type: ignore[import-untyped]
from patroni.dcs.etcd import AbstractEtcdClientWithFailover as Client  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]

from kestrel.launcher.ha import confirming, holders
from kestrel.launcher.roster import find_postmaster

A_ROUND = 3.0  # Seconds, for three members.

_divide = Client._calculate_timeouts
_is_healthiest, _enforce_primary_role = Ha.is_healthiest_node, Ha.enforce_primary_role


def _divide_a_round(client: Client, members: int, timeout: float | None = None) -> Any:
    """So it leaves a silent etcd member after a second, however long it keeps trying them all.

    Patroni divides `retry_timeout` among the members. With a short one, a primary steps down because etcd is electing
    a leader. With a long one, a frozen member delays every failover.
    """
    return _divide(client, members, min(timeout or client.read_timeout, A_ROUND))


def _is_named(ha: Ha) -> bool:
    """As the last primary or as its synchronous standby, the only two that hold every acknowledged write."""
    return bool(ha.cluster.sync.is_empty or ha.cluster.sync.matches(ha.state_handler.name, True))


def _may_lead(ha: Ha) -> bool:
    """An etcd that has forgotten the catalogue has also forgotten which nodes hold every write.

    Patroni lets a server that still runs as a primary lead unless etcd knows of a later timeline. But a successor
    records that only after its first commits, whereas it names itself before them.
    """
    return bool(ha.cluster.initialize and _is_named(ha) and _is_healthiest(ha))


def _lead_only_if_named(ha: Ha, message: str, promote_message: str) -> Any:
    """Patroni asks whether a node may lead before it races for the lease, and not once it has won.

    A primary that wakes in between can drop its standby's name, and have the third node confirm its commits. A
    promotion replaces the key that is read here, and only if it is unchanged, so one of the two always finds that it
    has lost. A deposed primary that gives the lease back is demoted in the next round.
    """
    if _is_named(ha):
        return _enforce_primary_role(ha, message, promote_message)
    ha.release_leader_key_voluntarily()
    return "not leading because I am neither the last primary nor its synchronous standby"


if __name__ == "__main__":
    Client._calculate_timeouts = _divide_a_round
    confirming.install()
    Ha.is_healthiest_node = _may_lead
    Ha.enforce_primary_role = _lead_only_if_named
    data = Path(msgspec.json.decode(Path(sys.argv[1]).read_bytes())["postgresql"]["data_dir"])
    try:
        main()
    finally:
        if not find_postmaster(data):
            holders.seal(data)
