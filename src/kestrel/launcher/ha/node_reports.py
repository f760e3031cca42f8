"""What the three nodes' servers say of themselves. It passes through no disk, and not through etcd."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import asyncpg

from kestrel.decisions.nodes.fitness import NodeReport, count_unfed
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.restoring.swap import DOORKEEPER
from kestrel.model.node import ALL_ROLES

SAMPLES = 40  # Of a round trip. The least counts, since load only adds to it.
_EVERY = 0.5
_PATIENCE = 2.0
# A watchdog tells the others of its disk through the name of its connection to its own server.
# PostgreSQL keeps 63 bytes of it.
_NAME, _QUICK, _VOUCHES, _FOLLOWS, _ROOMY = "watchdog", ", quick disk", ", as all have", ", can follow", ", with room"
_REPORT = f"""SELECT coalesce(bool_or(application_name LIKE '{_NAME}{_QUICK}%'), false),
    NOT pg_is_in_recovery() OR EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'),
    extract(epoch FROM now())::float8,
    coalesce(array_agg(DISTINCT application_name) FILTER (WHERE split_part(application_name, '@', 1) = ANY($1)
        AND (state_change BETWEEN now() - interval '1 s' AND clock_timestamp()  -- The clock may have been set back.
            OR state = 'active' AND wait_event_type IS DISTINCT FROM 'Client')
    ), '{{}}'),
    coalesce(bool_or(application_name LIKE '{_NAME}%{_ROOMY}'), false),
    coalesce(bool_or(application_name LIKE '{_NAME}%{_VOUCHES}%'), false),
    coalesce(bool_or(application_name LIKE '{_NAME}%{_FOLLOWS}%'), false),
    coalesce(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() ELSE pg_current_wal_flush_lsn() END, '0/0'),
    coalesce(array_agg(DISTINCT application_name)
        FILTER (WHERE backend_start NOT BETWEEN now() - interval '5 s' AND clock_timestamp()), '{{}}'),
    coalesce(bool_or(application_name = '{DOORKEEPER}'), false),
    set_config('application_name', $2, false)
    FROM pg_stat_activity"""


class NodeReports:
    def __init__(self, node: Node, quick_disk: Callable[[], bool], successor: Callable[[], str | None]) -> None:
        self._node, self._quick_disk, self._successor = node, quick_disk, successor
        self.latest: dict[str, NodeReport] = {}  # Of the nodes that answer.
        self.round_trips = {address.name: deque[float](maxlen=SAMPLES) for address in node.group}

    async def run(self) -> None:
        await asyncio.gather(*map(self._follow, self._node.group))

    async def _follow(self, address: Address) -> None:
        while True:
            with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
                connection = await asyncpg.connect(self._node.admin_url(address), timeout=2 * _PATIENCE)
                try:
                    while True:
                        self.latest[address.name] = await self._ask(connection, address)
                        await asyncio.sleep(_EVERY)
                finally:
                    connection.terminate()
            self.latest.pop(address.name, None)
            await asyncio.sleep(_EVERY)

    async def _ask(self, connection: asyncpg.Connection, address: Address) -> NodeReport:
        name = _NAME
        if address == self._node.address:
            all_quick = sum(each.quick_disk for each in self.latest.values()) == len(self._node.group)
            name += _QUICK * self._quick_disk() + _VOUCHES * all_quick
            name += _FOLLOWS * (self._successor() in self.latest) + _ROOMY * (not self._node.disk_is_full)
        own = self.latest.get(self._node.name)
        began = time.monotonic()
        [row] = await connection.fetch(_REPORT, ALL_ROLES, name, timeout=_PATIENCE)
        self.round_trips[address.name].append(time.monotonic() - began)
        quick, replicating, now, callers, room, vouches, follows, position, settled, shut, _ = row
        unfed = count_unfed(self.latest.get(address.name), position, own)
        ahead, newcomers = now - time.time(), set(callers) - set(settled)
        return NodeReport(quick, replicating, ahead, callers, room, vouches, position, unfed, follows, newcomers, shut)
