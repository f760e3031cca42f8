"""Runs Patroni with the changes for which it has no settings, and seals the disk when it has stopped."""

import sys
from functools import partialmethod
from pathlib import Path
from typing import Any

import msgspec
from patroni.__main__ import main  # type: ignore[import-untyped]
from patroni.dcs.etcd import AbstractEtcdClientWithFailover as Client  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]
from patroni.postgresql import Postgresql  # type: ignore[import-untyped]
from patroni.postgresql.postmaster import PostmasterProcess  # type: ignore[import-untyped]

from kestrel.launcher.ha import catch_up, confirming, holders, wishes
from kestrel.launcher.processes.roster import find_postmaster

A_ROUND = 3.0  # Seconds, for three members.
# A standby's timeline is read from its sender's query, and its place in a replay from its processes' titles.
_RELIED_ON = ["--track_activities=on", "--update_process_title=on"]

_start, _candidates = PostmasterProcess.start, Ha.get_failover_candidates
_divide, _to_follow = Client._calculate_timeouts, Ha._get_node_to_follow
_is_healthiest, _enforce_primary_role = Ha.is_healthiest_node, Ha.enforce_primary_role


def _divide_a_round(client: Client, members: int, timeout: float | None = None) -> Any:
    """So it leaves a silent etcd member after a second, however long it keeps trying them all.

    Patroni divides `retry_timeout` among the members. With a short one, a primary steps down because etcd is electing
    a leader. With a long one, a frozen member delays every failover.
    """
    return _divide(client, members, min(timeout or client.read_timeout, A_ROUND))


def _start_observable(program: str, data: str, conf: str, options: list[str], *rest: Any) -> Any:
    """Only the command line outweighs ALTER SYSTEM."""
    return _start(program, data, conf, [*options, *_RELIED_ON], *rest)


def _is_named(ha: Ha, node: str | None = None) -> bool:
    """As the last primary or as its synchronous standby, the only two that hold every acknowledged write."""
    return bool(ha.cluster.sync.is_empty or ha.cluster.sync.matches(node or ha.state_handler.name, True))


def _may_lead(ha: Ha) -> bool:
    """An etcd that has forgotten the catalogue has also forgotten which nodes hold every write.

    Patroni lets a server that still runs as a primary lead unless etcd knows of a later timeline. But a successor
    records that only after its first commits, whereas it names itself before them.

    A request to hand over, even one for tomorrow, makes the others wait for its candidate. So it counts only while
    that one may lead.
    """
    cluster = ha.cluster
    if cluster.failover and cluster.failover.candidate and not _is_named(ha, cluster.failover.candidate):
        ha.cluster = type(cluster)(**cluster._asdict() | {"failover": None})  # Its `_replace` fails.
    try:
        return bool(cluster.initialize and _is_named(ha) and _is_healthiest(ha))
    finally:
        ha.cluster = cluster  # The winner removes the request.


def _named_candidates(ha: Ha, exclude_failover_candidate: bool) -> list[Any]:
    """A primary steps down for no other."""
    return [each for each in _candidates(ha, exclude_failover_candidate) if _is_named(ha, each.name)]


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


def _follow_as_wished(ha: Ha, cluster: Any) -> Any:
    source = wishes.read(Path(ha.state_handler.data_dir), wishes.SOURCE)
    member = source and cluster.sync.matches(source) and cluster.get_member(source, fallback_to_leader=False)
    return member or _to_follow(ha, cluster)


def _catch_up_first(server: Postgresql, arguments: list[str]) -> bool:
    """In place of a `pre_promote` script, whose start would add a quarter of a second to each failover."""
    catch_up.main(*arguments)
    return True


if __name__ == "__main__":
    Client._calculate_timeouts = _divide_a_round
    confirming.install()
    PostmasterProcess.start = staticmethod(_start_observable)
    Ha.is_healthiest_node = _may_lead
    Ha.get_failover_candidates = _named_candidates
    Ha.enforce_primary_role = _lead_only_if_named
    Ha._get_node_to_follow = _follow_as_wished
    configuration = msgspec.json.decode(Path(sys.argv[1]).read_bytes())
    if arguments := configuration["kestrel"].get("catch_up"):  # A supervisor of version 0.5 names a script.
        Postgresql._pre_promote = partialmethod(_catch_up_first, arguments)
    data = Path(configuration["postgresql"]["data_dir"])
    try:
        main()
    finally:
        if not find_postmaster(data):
            holders.seal(data)
