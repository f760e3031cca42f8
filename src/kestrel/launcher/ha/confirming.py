"""Changes to Patroni, so that every commit waits for a standby, and only one that follows this timeline confirms it.

A standby that has passed the point at which the primary's timeline forked keeps asking for the old one until it is
rewound, and reports its own position each time. PostgreSQL compares positions alone, so it would take that for a
confirmation of other commits. So where Patroni would let any standby confirm, one follower is named here, or nobody.
"""

import time
from contextlib import suppress
from typing import Any

from patroni.exceptions import PostgresConnectionException  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]
from patroni.postgresql import Postgresql  # type: ignore[import-untyped]
from patroni.postgresql.config import ConfigHandler  # type: ignore[import-untyped]
from patroni.psycopg import Error  # type: ignore[import-untyped]
from patroni.utils import RetryFailedError  # type: ignore[import-untyped]

_NOBODY = "nobody"
_SETTING = "synchronous_standby_names"
_ANY = (None, "", "*")
_GLANCE = 0.05  # Seconds between looks for a follower, while no commit can be confirmed.
_FOLLOWERS = """SELECT pid, quote_ident(r.application_name)
    FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
    WHERE r.flush_lsn IS NOT NULL AND substring(a.query FROM '^START_REPLICATION .* TIMELINE ([0-9]+)$')::bigint
        = CASE WHEN NOT pg_is_in_recovery() THEN ('0x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bigint END
    ORDER BY r.sync_state = 'sync' DESC, r.flush_lsn DESC"""

_parameters, _name = ConfigHandler.get_server_parameters, ConfigHandler.set_synchronous_standby_names
_standbys, _watch = Postgresql.pg_stat_replication, Ha.watch


def install() -> None:
    ConfigHandler.get_server_parameters = _fenced_parameters
    ConfigHandler.set_synchronous_standby_names = _name_some_follower
    Postgresql.pg_stat_replication = _only_followers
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
    """Just one, since Patroni takes a standby that is listed and has caught up to hold every commit from then on."""
    return _name(handler, _best_follower(handler._postgresql) if names in _ANY else names)


def _only_followers(server: Postgresql) -> Any:
    """Patroni chooses the synchronous standby from these."""
    standbys = _standbys(server)
    followers = dict(server.query(_FOLLOWERS)) if standbys else {}
    return [each for each in standbys if each["pid"] in followers]


def _watch_for_a_follower(ha: Ha, timeout: float) -> Any:
    """Between Patroni's rounds, or every failover would take a second or two longer."""
    server, end = ha.state_handler, time.monotonic() + timeout
    while ha.is_leader() and server.config._server_parameters.get(_SETTING) == _NOBODY and time.monotonic() < end:
        if (follower := _best_follower(server)) != _NOBODY:
            _name(server.config, follower)
        elif _watch(ha, _GLANCE):
            return True
    return _watch(ha, max(end - time.monotonic(), 0.001))


def _best_follower(server: Postgresql) -> str:
    if server.state == "running" and server.role in ("primary", "promoted"):
        with suppress(Error, PostgresConnectionException, RetryFailedError):
            for _, name in server.query(_FOLLOWERS, retry=False):
                return str(name)
    return _NOBODY
