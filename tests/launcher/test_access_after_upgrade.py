"""Tokens that each release gave out."""

import pytest

from tests.support.api import Http
from tests.support.released import RELEASE_0_1, RELEASES, ReleasedCluster

GRID = """
[accounts.ada]
password = "secret"
[accounts.left]
password = "secret"
[accounts.robot]
[accounts.team]
kind = "group"
members = ["ada", "left"]
"""


def works(http):
    return http("GET", "/accounts/whoami").ok


@pytest.mark.slow
@pytest.mark.parametrize("commit", RELEASES)
def test_they_go_on_working_unless_their_person_was_suspended_and_can_be_revoked(commit, tmp_path):
    with ReleasedCluster(tmp_path / "cluster", grid=GRID, commit=commit) as cluster:
        anyone = Http(cluster.url, cluster.ca_file)
        ada, left, left_as_team = (
            anyone.log_in(name, "secret", account)
            for name, account in (("ada", "team"), ("left", None), ("left", "team"))
        )
        robot = anyone.with_token(cluster.client.post("/v1/tokens", {"accounts": ["robot"]})["tokens"]["robot"])
        cluster.cli("account", "suspend", "left")
        cluster.upgrade()
        cluster.cli("account", "suspend", "left", "--undo")
        assert [works(one) for one in (ada, robot, left, left_as_team)] == [True, commit != RELEASE_0_1, False, False]
        if commit == RELEASE_0_1:  # It kept no record of a token's minter, so the upgrade revokes those.
            robot = anyone.with_token(cluster.client.post("/v1/tokens", {"accounts": ["robot"]})["tokens"]["robot"])
            assert works(robot)
        cluster.cli("account", "revoke", "robot")
        cluster.wait_until(lambda: not works(robot))
        assert works(ada)
