import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest

from kestrel.model.errors import DataIdentifierAlreadyExists
from tests.support.nodes import Nodes

CLUSTER = {"grid": '[stores.A]\n[accounts.root]\nscopes = ["demo"]', "ha": True}

pytestmark = pytest.mark.slow


def test_a_follower_sees_each_event_once_across_a_failover(cluster):
    primary, _, _ = Nodes(cluster).settle()
    made, seen, cursor, stop = [], [], "start", Event()

    def write(writer):
        while not stop.is_set():
            name = f"demo:w{writer}-{time.monotonic_ns()}"
            with suppress(DataIdentifierAlreadyExists):  # The client resent a call whose answer was lost.
                cluster.client.create_dataset(name)
            made.append(name)

    def follow():
        nonlocal cursor
        page = cluster.client.get("/v1/events", after=cursor, kind="dataset.created")
        cursor = page["cursor"]
        seen.extend(one["did"] for one in page["events"])
        return len(seen)

    with ThreadPoolExecutor(3) as threads:
        writers = [threads.submit(write, n) for n in range(3)]
        try:
            before = cluster.wait_until(lambda: follow() > 100 and len(seen))
            with cluster.held(*cluster.node(primary)):
                cluster.wait_until(lambda: follow() > before + 500, timeout=120)
        finally:
            stop.set()
    for writer in writers:
        writer.result()
    cluster.wait_until(lambda: follow() >= len(made))
    assert sorted(seen) == sorted(made)
