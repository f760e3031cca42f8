"""Changes to Patroni, so that every commit waits for a standby, and only one that follows this timeline confirms it.

A standby that has passed the point at which the primary's timeline forked keeps asking for the old one until it is
rewound, and reports its own position each time. PostgreSQL compares positions alone, so it would take that for a
confirmation of other commits. So where Patroni would let any standby confirm, one follower is named here, or nobody.
"""

import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from patroni.exceptions import PostgresConnectionException  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]
from patroni.postgresql import Postgresql  # type: ignore[import-untyped]
from patroni.postgresql.config import ConfigHandler  # type: ignore[import-untyped]
from patroni.psycopg import Error  # type: ignore[import-untyped]
from patroni.utils import RetryFailedError  # type: ignore[import-untyped]

from kestrel.decisions.fitness import StandbyTrend
from kestrel.launcher.ha import placing
from kestrel.launcher.ha.node import NODE_NAMES

_NOBODY = "nobody"
_SETTING = "synchronous_standby_names"
_ANY = (None, "", "*")
_GLANCE = 0.05  # Seconds between looks for a follower, while no commit can be confirmed.
_MOURNING = 10.0  # Seconds for which a primary with no standby at all leaves the last one's name in etcd.
_TO_REPLY = 1.5  # Seconds. A standby reports once a second.
# And at once when it gets WAL. This waits neither for the disk nor for a standby.
_NUDGE = "SELECT set_config('synchronous_commit', 'off', true), pg_logical_emit_message(true, '', '')"
_REPLIES = "SELECT pid, reply_time FROM pg_stat_replication WHERE pid = ANY(%s)"
# No other receiver of WAL could ever take over.
_FOLLOWERS = f"""SELECT pid, quote_ident(r.application_name)
    FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
    WHERE r.application_name IN {NODE_NAMES} AND r.flush_lsn IS NOT NULL
        AND substring(a.query FROM '^START_REPLICATION .* TIMELINE ([0-9]+)$')::bigint
        = CASE WHEN NOT pg_is_in_recovery() THEN ('0x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bigint END
    ORDER BY r.sync_state = 'sync' DESC, r.flush_lsn DESC"""

_parameters, _name = ConfigHandler.get_server_parameters, ConfigHandler.set_synchronous_standby_names
_standbys, _watch = Postgresql.pg_stat_replication, Ha.watch
_choose = Ha.process_sync_replication
_trend = StandbyTrend()


def install() -> None:
    ConfigHandler.get_server_parameters = _fenced_parameters
    ConfigHandler.set_synchronous_standby_names = _name_some_follower
    Postgresql.pg_stat_replication = _only_followers
    Ha.process_sync_replication = _choose_unless_just_left_alone
    Ha.watch = _watch_for_a_follower


def _fenced_parameters(handler: ConfigHandler, config: dict[str, Any]) -> Any:
    """Commits wait for a standby from the server's start.

    Patroni would turn that on just before a promotion. But it takes effect only when the checkpointer has read the
    setting, which a busy one may not do for minutes, and a promotion does not wait for that.
    """
    parameters = _parameters(handler, config)
    if parameters.get(_SETTING) in _ANY:
        parameters[_SETTING] = _NOBODY
    return parameters


def _name_some_follower(handler: ConfigHandler, names: str | None) -> Any:
    """Just one, since Patroni takes a standby that is listed and has caught up to hold every commit from then on.

    It asks for any standby only once etcd names none. Otherwise the one named there could lead without these commits.
    """
    handler.any_may_confirm = names == "*"
    return _name(handler, _best_follower(handler._postgresql) if names in _ANY else names)


def _only_followers(server: Postgresql) -> Any:
    """Patroni chooses the synchronous standby from these. It would keep the present one however far behind that is."""
    standbys = _standbys(server)
    followers = dict(server.query(_FOLLOWERS)) if standbys else {}
    standbys = [each for each in standbys if each["pid"] in followers and each["flush_lsn"]]
    behind = _trend.laggards(time.monotonic(), {each["pid"]: each["flush_lsn"] for each in standbys})
    wanted = placing.wanted_standby(Path(server.data_dir))
    for each in standbys:
        if each["application_name"] == wanted and each["pid"] not in behind and each["sync_state"] != "sync":
            return [one | {"sync_state": "potential" if one is each else "async"} for one in standbys]
    return [each | {"sync_state": "async"} if each["pid"] in behind else each for each in standbys]


def _choose_unless_just_left_alone(ha: Ha) -> None:
    """The fault may be the primary's own. Its standby still holds every write, and can take over while it is named."""
    server, sync, now = ha.state_handler, ha.cluster.sync, time.monotonic()
    named = sync.leader_matches(server.name) and sync.voters
    followers = server.pg_stat_replication() if named else []
    alone = named and not followers
    ha.alone_since = (getattr(ha, "alone_since", None) or now) if alone else None
    if alone and now - ha.alone_since <= _MOURNING:
        return
    if not followers or any(each["sync_state"] == "sync" for each in followers) or _any_replies(server, followers):
        _choose(ha)


def _any_replies(server: Postgresql, followers: list[dict[str, Any]]) -> bool:
    """One that was cut off stays listed until its sender times out, and is no reason to give up the standby's name."""
    pids, end = [each["pid"] for each in followers], time.monotonic() + _TO_REPLY
    before = set(server.query(_REPLIES, pids))
    server.query(_NUDGE)
    while time.monotonic() < end:
        time.sleep(_GLANCE)
        if set(server.query(_REPLIES, pids)) - before:
            return True
    return False


def _watch_for_a_follower(ha: Ha, timeout: float) -> Any:
    """Between Patroni's rounds, or every failover would take a second or two longer."""
    server, end = ha.state_handler, time.monotonic() + timeout
    while ha.is_leader() and _is_vacant(server.config) and time.monotonic() < end:
        if (follower := _best_follower(server)) != _NOBODY:
            _name(server.config, follower)
        elif _watch(ha, _GLANCE):
            return True
    return _watch(ha, max(end - time.monotonic(), 0.001))


def _is_vacant(handler: ConfigHandler) -> bool:
    return getattr(handler, "any_may_confirm", False) and handler._server_parameters.get(_SETTING) == _NOBODY


def _best_follower(server: Postgresql) -> str:
    if server.state == "running" and server.role in ("primary", "promoted"):
        with suppress(Error, PostgresConnectionException, RetryFailedError):
            for _, name in server.query(_FOLLOWERS, retry=False):
                return str(name)
    return _NOBODY
