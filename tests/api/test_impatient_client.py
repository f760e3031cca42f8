import pytest
import requests

from tests.support.api import locked, running_api
from tests.support.cluster import wait_until
from tests.support.database import fresh_database


def test_a_client_that_keeps_hanging_up_is_refused_and_others_of_its_account_are_not(postgres_server, tmp_path):
    prelude = "from kestrel.api.gate import impatience as i\ni.HANG_UPS, i.SECONDS, i.REFUSED_FOR = 1, 1, 3600"
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, prelude) as root:
        hasty = root.acting_as("root")
        with locked(url, "rules"), pytest.raises(requests.Timeout):
            hasty("GET", "/rules/", timeout=1)
        wait_until(lambda: hasty("GET", "/rules/").status_code == 503)
        assert root("GET", "/rules/").ok
