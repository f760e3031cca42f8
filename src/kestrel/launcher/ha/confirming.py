"""Changes to Patroni, so that every commit waits for a standby, and `naming` says for which."""

import json
import logging
import time
from contextlib import suppress
from functools import cache
from typing import Any

from patroni.dcs import SyncState  # type: ignore[import-untyped]
from patroni.dcs.etcd import catch_etcd_errors  # type: ignore[import-untyped]
from patroni.dcs.etcd3 import Etcd3, base64_encode  # type: ignore[import-untyped]
from patroni.exceptions import PatroniException  # type: ignore[import-untyped]
from patroni.ha import Ha  # type: ignore[import-untyped]
from patroni.postgresql.config import ConfigHandler  # type: ignore[import-untyped]
from patroni.psycopg import Error  # type: ignore[import-untyped]
from urllib3.exceptions import HTTPError

from kestrel.launcher.ha.naming import NOBODY, SETTING, Interrupted, Naming

log = logging.getLogger(__name__)

_ANY = (None, "", "*")
_GLANCE, _URGENT_GLANCE = 0.1, 0.03  # Seconds between looks at the standbys.
_QUICK_ROUND = 0.2  # Seconds.
_HOMING, _TO_ANSWER = 5.0, 0.5  # Seconds between questions to the node's own etcd member, and for each.

_parameters, _set = ConfigHandler.get_server_parameters, ConfigHandler.set_synchronous_standby_names
_watch = Ha.watch


def install() -> None:
    ConfigHandler.get_server_parameters = _fenced_parameters
    ConfigHandler.set_synchronous_standby_names = _wait_for_nobody
    Ha.process_sync_replication = _name_a_standby
    Ha.watch = _watch_the_standbys
    Etcd3.name_standby = catch_etcd_errors(_name_unless_started)


def _fenced_parameters(handler: ConfigHandler, config: dict[str, Any]) -> Any:
    """Commits wait for a standby from the server's start.

    Patroni would turn that on just before a promotion. But it takes effect only when the checkpointer has read the
    setting, which a busy one may not do for minutes, and a promotion does not wait for that.
    """
    parameters = _parameters(handler, config)
    if parameters.get(SETTING) in _ANY:
        parameters[SETTING] = NOBODY
    return parameters


def _wait_for_nobody(handler: ConfigHandler, names: str | None) -> Any:
    """At a promotion Patroni would let any standby confirm, and at a demotion it would turn the wait off."""
    return _set(handler, NOBODY)


def _name_unless_started(dcs: Etcd3, leader: str, standby: str, version: str, start: int) -> SyncState | None:
    """Like `write_sync_state`, with one more condition."""
    state = json.dumps(dcs.sync_state(leader, [standby], 0))
    revisions = {dcs.sync_path: version, dcs.client_path(f"starts/{standby}"): start}
    unchanged = [{"key": base64_encode(key), "target": "MOD", "mod_revision": at} for key, at in revisions.items()]
    put = {"request_put": {"key": base64_encode(dcs.sync_path), "value": base64_encode(state)}}
    answer = dcs.retry(dcs._client.call_rpc, "/kv/txn", {"compare": unchanged, "success": [put]})
    if not answer.get("succeeded"):
        dcs._client._restart_watcher()  # Its copy of the keys may be out of date.
        return None
    return SyncState.from_node(answer["header"]["revision"], state)


@cache
def _naming(ha: Ha) -> Naming:
    return Naming(ha, ha.patroni.config["kestrel"]["standby_patience"])


def _name_a_standby(ha: Ha) -> None:
    try:
        _naming(ha).round()
        _prefer_own_member(ha)
        ha.watches_standbys = True
        # With etcd far away, one round would follow the other, and leave no time to watch.
        ha.patroni.next_run = max(ha.patroni.next_run, time.time() - _QUICK_ROUND)
    except (Interrupted, OSError) as reason:
        log.warning("The synchronous standby is not settled: %s.", reason)


def _watch_the_standbys(ha: Ha, timeout: float) -> Any:
    """Between Patroni's rounds, which are a second apart, if the last was that of a primary with the lease."""
    end = time.monotonic() + timeout
    promoting = ha._async_executor.scheduled_action == "promote"  # For up to a second after it has happened.
    if (vars(ha).pop("watches_standbys", False) or promoting) and ha.cluster and ha.is_leader():
        with suppress(Interrupted, Error, PatroniException, OSError):  # The next round meets it too, and reports it.
            if promoting:
                _naming(ha).expect_promotion()
            while (left := end - time.monotonic()) > 0 and ha._async_executor.scheduled_action in (None, "promote"):
                _naming(ha).glance()
                if _watch(ha, min(left, _URGENT_GLANCE if _naming(ha).wants_closer_looks else _GLANCE)):
                    return True
    return _watch(ha, max(end - time.monotonic(), 0.001))


def _prefer_own_member(ha: Ha) -> None:
    """Patroni stays with any etcd member that answers. A silent standby's would hold it up for a second."""
    client, own, now = ha.dcs._client, ha.patroni.config["kestrel"]["own_etcd"], time.monotonic()
    if client._base_uri != own and now >= getattr(ha, "homing_at", 0) and not _naming(ha).is_urgent:
        ha.homing_at = now + _HOMING
        with suppress(HTTPError):
            if client.http.request("GET", f"{own}/health", timeout=_TO_ANSWER, retries=False).status == 200:
                client.set_base_uri(own)
