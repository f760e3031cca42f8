"""The manual's table of the stock client's methods is true: each is called, and its request is shown to the router."""

import inspect
import re
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

from rucio.client import Client

from kestrel.api.router import Router
from kestrel.api.table import all_routes
from kestrel.model.errors import KestrelError

MANUAL = Path(__file__).parents[2] / "docs/rucio.md"
DID = {"scope": "s", "name": "n"}
SAMPLES = {
    **{name: [DID] for name in ("dids", "files", "replicas", "cnts", "dsns")},
    "did": DID,
    "filters": [{}],
    "lfns": ["s:n"],
    "pfns": ["https://localhost/x"],
    "parameters": {},
    "data": {},
    "params": {"scheme": "https"},
    "retroactive": False,
    "filter_": {},
    "replication_rules": [],
    "locality": "local",
    "expires_at": None,
    **dict.fromkeys(("scheme", "scheme_a"), "https"),
}
ALSO = {"quarantine_replicas": {"rse": "x"}, "update_opendata_did": {"state": "x"}}
ALSO |= {name: {"scope": "s"} for name in ("list_request_by_did", "list_request_history_by_did")}
SEND_NOTHING = {"del_key", "del_value", "update_key", "get_opendata_host", "list_dids_extended"}


class Sent(BaseException):
    """No method catches it."""


def first_request(name):
    def send(url, *_, **options):
        raise Sent(str(options.get("method") or options.get("type_") or "GET"), urlsplit(url).path)

    client = Client.__new__(Client)
    vars(client).update(host="https://localhost", list_hosts=["https://localhost"], account="a", vo="def")
    vars(client).update(auth_host=client.host, logger=Mock(), _send_request=send)
    method = getattr(client, name)
    needed = [one for one in inspect.signature(method).parameters.values() if one.default is one.empty]
    try:
        arguments = {one.name: SAMPLES.get(one.name, "x") for one in needed if one.kind != one.VAR_KEYWORD}
        list(method(**arguments, **ALSO.get(name, {})) or ())
    except Sent as sent:
        return sent.args
    raise AssertionError(f"{name} sent nothing.")


def test_the_manual_lists_each_method_by_whether_its_route_exists():
    router, found = Router(all_routes()), defaultdict(lambda: ([], []))
    for name, function in inspect.getmembers(Client, inspect.isfunction):
        if not name.startswith("_") and name not in SEND_NOTHING:
            route, request = None, first_request(name)
            with suppress(KestrelError):
                route, _ = router.find(*request)
            found[function.__qualname__.partition("Client")[0]][not route].append(f"`{name}`")
    rows = [f"| {kind} | {', '.join(ours)} | {', '.join(lacking)} |" for kind, (ours, lacking) in sorted(found.items())]
    table = re.search(r"\| Has a route \| Has none \|\n.*\n((?:\|.*\n)+)", MANUAL.read_text())
    assert table and table[1].splitlines() == rows, "\n".join(["The table should be:", *rows])
