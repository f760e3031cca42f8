"""When a call is refused, and what is taken for overload."""

from contextlib import ExitStack, closing
from select import select

import pytest

from kestrel.api.gate.lines import NARROWEST
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.distance import Distance
from kestrel.catalogue.db.migrate import migrate
from tests.api.test_heavy_calls import Heavy, sent
from tests.support.api import locked, running_api
from tests.support.relay import through_unix_socket


def test_a_call_past_the_limit_is_refused_before_a_client_gives_up_after_two_seconds(database_url, tmp_path):
    with running_api(database_url, tmp_path) as root, ExitStack() as calls, locked(database_url, "subscriptions"):
        crowd = [calls.enter_context(sent(root, Heavy("GET", "/subscriptions"))).sock for _ in range(NARROWEST + 20)]
        if not select(crowd, [], [], 2)[0]:
            assert select(crowd, [], [], 20)[0]
            pytest.fail("The first refusal came later.")


async def test_the_distance_to_the_catalogue_is_known_behind_a_proxy(database_url):
    await migrate(database_url)
    async with through_unix_socket(database_url, delay=0.025) as url:
        with closing(Database(url)) as db:
            await db.refresh_grid()
            assert db.pool.round_trip >= 0.05


def test_one_quick_answer_ends_a_distance_that_was_only_a_busy_start():
    (distance := Distance()).beyond_a_proxy = 0.2
    for seconds, believed in ((3, 0.2), (0.05, 0.05), (0.1, 0.05), (0.002, 0), (1, 0)):
        distance.at_most(seconds)
        assert distance.beyond_a_proxy == believed
