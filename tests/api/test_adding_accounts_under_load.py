"""New accounts do not queue behind changes of others."""

import psycopg

from kestrel.catalogue.people import accounts


def test_an_account_is_added_while_another_is_being_changed(root, catalogue_url):
    with psycopg.connect(catalogue_url) as changing:
        changing.execute(accounts.SQL.hold)
        assert root("POST", "/accounts/newcomer", {"type": "USER"}, timeout=10).status_code == 201
    assert root("POST", "/accounts/newcomer", {"type": "USER"}).status_code == 409
