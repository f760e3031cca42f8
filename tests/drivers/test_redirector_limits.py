"""What an XRootD redirector needs of pings and tokens."""

import asyncio
from itertools import cycle
from types import SimpleNamespace

import pytest

from kestrel.decisions.traffic.sightings import Sightings
from kestrel.model.stores import Store, StoreKind
from kestrel.net.clock import clock
from kestrel.runner.breakers import Breakers

DEEP = "experiments/kestrel/production/reconstruction/disk-only/managed-by-kestrel/replicas/"


@pytest.mark.parametrize(
    ("hung", "answers"), [((True, False, False), True), ((True, True, False), True), ((True,), False)]
)
async def test_a_cluster_answers_pings_while_any_of_its_servers_does(hung, answers):
    servers = cycle(hung)

    async def has_marker(*_):
        await asyncio.sleep(3600 * next(servers))
        return True

    breakers = Breakers(SimpleNamespace(sightings=Sightings(1), pinger=SimpleNamespace(has_marker=has_marker)))
    store = Store(1, "X", "https://127.0.0.1:1/data/", kind=StoreKind.XROOTD_CLUSTER, marker=".kestrel-1")
    assert [await breakers._ping(store, 2) is None for _ in hung] == [answers] * len(hung)


async def test_a_shared_token_is_no_longer_for_a_store_deep_beneath_its_token_base(driver):
    store = Store(1, "X", f"https://127.0.0.1:1/data/{DEEP}", kind=StoreKind.XROOTD_CLUSTER, token_base="/data/")
    expires = clock.seconds() + 60
    tokens = [driver.session.share(store, "read", f"t/0/{n}.0123456789abcdef", expires, store) for n in range(100)]
    assert max(len(token.authorization()) for token in tokens) < 2000
    assert len(set(tokens)) < 50
