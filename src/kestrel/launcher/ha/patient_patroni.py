"""Runs Patroni with the changes for which it has no settings, and seals the disk when it has stopped."""

import sys
from pathlib import Path
from typing import Any

import msgspec
from patroni.__main__ import main  # type: ignore[import-untyped]
from patroni.dcs.etcd import AbstractEtcdClientWithFailover as Client  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]
from patroni.postgresql.config import ConfigHandler  # type: ignore[import-untyped]

from kestrel.launcher.ha import holders
from kestrel.launcher.roster import find_postmaster

A_ROUND = 3.0  # Seconds, for three members.
_ANY_STANDBY = "*"

_divide = Client._calculate_timeouts
_parameters, _name_standbys = ConfigHandler.get_server_parameters, ConfigHandler.set_synchronous_standby_names
_is_healthiest, _enforce_primary_role = Ha.is_healthiest_node, Ha.enforce_primary_role


def _divide_a_round(client: Client, members: int, timeout: float | None = None) -> Any:
    """So it leaves a silent etcd member after a second, however long it keeps trying them all.

    Patroni divides `retry_timeout` among the members. With a short one, a primary steps down because etcd is electing
    a leader. With a long one, a frozen member delays every failover.
    """
    return _divide(client, members, min(timeout or client.read_timeout, A_ROUND))


def _fenced_parameters(handler: ConfigHandler, config: dict[str, Any]) -> Any:
    """Commits wait for a standby from the server's start.

    Patroni would turn that on just before a promotion. But it takes effect only when the checkpointer has read the
    setting, which a busy one may not do for minutes, and a promotion does not wait for that.
    """
    parameters = _parameters(handler, config)
    parameters["synchronous_standby_names"] = parameters.get("synchronous_standby_names") or _ANY_STANDBY
    return parameters


def _name_some_standby(handler: ConfigHandler, names: str | None) -> Any:
    return _name_standbys(handler, names or _ANY_STANDBY)


def _may_lead(ha: Ha) -> bool:
    """An etcd that has forgotten the catalogue has also forgotten which nodes hold every write."""
    return bool(ha.cluster.initialize and _is_healthiest(ha))


def _lead_only_if_named(ha: Ha, message: str, promote_message: str) -> Any:
    """Patroni asks whether a standby is the synchronous one before it races for the lease, and not once it has won.

    A primary that wakes in between can drop that name, and have the third node confirm its commits. The promotion
    replaces the key that is read here, and only if it is unchanged, so one of the two always finds that it has lost.
    """
    server, sync = ha.state_handler, ha.cluster.sync
    if sync.is_empty or sync.matches(server.name, True) or server.is_primary():
        return _enforce_primary_role(ha, message, promote_message)
    ha.release_leader_key_voluntarily()
    return "not promoting because I am not the synchronous standby"


if __name__ == "__main__":
    Client._calculate_timeouts = _divide_a_round
    ConfigHandler.get_server_parameters = _fenced_parameters
    ConfigHandler.set_synchronous_standby_names = _name_some_standby
    Ha.is_healthiest_node = _may_lead
    Ha.enforce_primary_role = _lead_only_if_named
    data = Path(msgspec.json.decode(Path(sys.argv[1]).read_bytes())["postgresql"]["data_dir"])
    try:
        main()
    finally:
        if not find_postmaster(data):
            holders.seal(data)
