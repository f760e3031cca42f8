"""The primary and the synchronous standby go where they belong."""

from types import SimpleNamespace

import msgspec
import pytest

from kestrel.decisions.nodes.fitness import NodeReport
from kestrel.decisions.nodes.roles import Place, Roles, best, would_last
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.placing import Placing
from tests.launcher.test_take_over import MACHINES, Site
from tests.support.cluster import wait_until


def places(wishes="auto auto auto", apis="ab", **milliseconds):
    def to(one, other):
        return milliseconds.get("".join(sorted(one + other)), 0) / 1000

    return {
        name: Place(wish, {other: to(name, other) for other in "abc"}, {api: to(name, api) for api in apis})
        for name, wish in zip("abc", wishes.split(), strict=True)
    }


@pytest.mark.parametrize(
    ("known", "now", "wanted"),
    [
        (places(ab=10, ac=150, bc=150), "ac", "ab"),
        (places(ab=10, ac=150, bc=150), "cb", "ab"),
        (places(ab=10, ac=150, bc=150), "bc", "ba"),
        (places(ab=1, ac=3, bc=3), "cb", "cb"),
        (places(ab=100, ac=105, bc=100), "ac", "ac"),
        (places(apis="c", ab=10, ac=150, bc=100), "ab", "cb"),
        (places(apis="", ab=10, ac=150, bc=150), "ac", "ab"),
        (places("auto standby primary", ab=10, ac=150, bc=150), "ab", "cb"),
        (places("primary primary auto"), "bc", "ba"),
        (places("spare auto auto"), "ab", "bc"),
    ],
)
def test_wishes_come_first_and_a_move_must_be_worth_it(known, now, wanted):
    assert best(known, Roles(*now)) == Roles(*wanted) == best(known, Roles(*wanted))


@pytest.mark.parametrize(
    "flaw", [{"quick_disk": False}, {"has_room": False}, {"replicating": False}, {"clock_ahead": 60}, {"callers": []}]
)
def test_no_role_goes_back_to_a_node_that_would_give_it_up_again(flaw):
    well = NodeReport(True, True, 0, ["api@one"], has_room=True)
    assert would_last(well, well) and not would_last(well, well._replace(**flaw))


@pytest.mark.slow
def test_the_roles_follow_the_cluster_file_and_return_after_a_failure(tmp_path):
    machines = MACHINES.replace('"127.0.0.11", "127.0.0.12", "127.0.0.13"', '"127.0.0.11"')
    for host, role in (("127.0.0.12", "standby"), ("127.0.0.13", "primary")):
        machines += f'[[machines]]\nhosts = ["{host}"]\nruns = ["catalogue"]\nsettings.catalogue.role = "{role}"\n'
    with Site(tmp_path, machines) as site:
        wanted = ("catalogue-3", "catalogue-2", "catalogue-1")
        wait_until(lambda: site.roles() == wanted, 180)
        site.lose("catalogue-3")
        site.admin.client.create_dataset("demo:meanwhile")
        site.boot("catalogue-3")
        wait_until(lambda: site.roles() == wanted, 240)
        assert site.app.sql("SELECT FROM dids WHERE name = 'meanwhile'")


def test_a_standby_that_has_just_won_the_lease_moves_nothing():
    node = SimpleNamespace(name="a", group=[SimpleNamespace(name=name) for name in "abc"])
    words = {f"places/{name}": msgspec.json.encode(place) for name, place in places().items()}
    assert Placing(node, None, None, View)._goal(View("a", "b", "a", values=words)) is None
