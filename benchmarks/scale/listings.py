"""How long each kind of listing takes to give its first page, or to end."""

import time
from contextlib import closing
from itertools import islice

from benchmarks.mix.scenario import SCOPE
from kestrel.model.errors import KestrelError

PAGE = 1000
SEARCH = f"/dids/{SCOPE}/dids/search"


def report(client, scenario):
    common, rare = scenario.accounts[0], scenario.accounts[-1]
    of_rules = (
        {},
        {"account": common},
        {"account": rare},
        {"account": common, "state": "STUCK"},
        {"state": "REPLICATING"},
        {"state": "SUSPENDED"},
        {"scope": SCOPE},
        {"scope": "none*"},
        {"activity": "None"},
        {"rse_expression": "|".join(scenario.stores[-2:])},
        {"did_type": "DATASET"},
        {"did_type": "CONTAINER"},
    )
    of_datasets = {"length": "400"}, {"length.gt": "100000"}, {"length.gt": "1"}, {"bytes.lt": "1100"}
    yield "\nThe first page of a listing, asked for twice:"
    for query in of_rules:
        yield _timed(client, "/rules/", query)
    for conditions in of_datasets:
        yield _timed(client, SEARCH, {"type": "dataset", "filters": str([conditions])})


def _timed(client, path, query):
    took = []
    for _ in range(2):
        began = time.monotonic()
        try:
            with closing(client.stream("GET", path, query=query, timeout=10)) as rows:
                found = len(list(islice(rows, PAGE)))
        except KestrelError as error:
            return f"   failed  {path} {query}: {error}"
        took.append(f"{time.monotonic() - began:>6.2f} s")
    return f"{' '.join(took)} {found:>5} rows  {path} {query}"
