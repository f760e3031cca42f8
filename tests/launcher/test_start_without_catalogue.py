from contextlib import suppress

import requests

CLUSTER = {"grid": "[stores.ONE]"}


def test_an_api_process_that_starts_while_the_catalogue_is_away_says_so_and_then_serves(cluster):
    def status(path):
        with suppress(requests.ConnectionError):
            return requests.get(cluster.url + path, verify=cluster.ca_file).status_code

    with cluster.held("catalogue"):
        with cluster.held("api"):
            pass
        assert cluster.wait_until(lambda: status("/health"), 30) == 200
        assert {status(path) for path in ("/ready", "/v1/stores", "/.well-known/jwks.json")} == {503}
    cluster.wait_until(lambda: status("/ready") == 200)
