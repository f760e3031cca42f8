import os
import socket
import subprocess

import pytest

from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.queues import workers
from kestrel.model.node import NodeConfig
from kestrel.runner.context import Context
from kestrel.runner.process import attend


async def test_a_new_process_strikes_off_only_the_dead_of_its_own_machine(database_url):
    await migrate(database_url)
    with subprocess.Popen(["true"]) as dead:
        pass
    context, here, seen = Context("mover", NodeConfig(database_url=database_url)), socket.gethostname(), []
    for worker, (host, pid) in enumerate([(here, dead.pid), (here, os.getpid()), ("elsewhere", dead.pid)]):
        await context.db.peek(lambda tx, who=(worker, "mover", host, pid): workers.beat(tx, *who, {}))

    async def main(context):
        seen.extend(await context.db.peek(lambda tx: tx.column("SELECT id FROM workers")))
        raise EOFError

    with pytest.raises(ExceptionGroup):
        await attend(context, main)
    assert set(seen) == {1, 2, context.worker}


async def test_the_server_probes_our_idle_connections_whatever_its_own_settings(rig):
    """Else those that were given up during partitions would fill it."""
    probing = "SELECT setting, source FROM pg_settings WHERE name = 'tcp_keepalives_idle'"
    assert tuple(await rig.db.peek(lambda tx: tx.row(probing))) == ("5", "client")
