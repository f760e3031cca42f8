"""A large call takes several transactions, so it can fail after some of it was saved."""

from concurrent.futures import ThreadPoolExecutor

from kestrel.api.batching.merging import A_TURN
from tests.support.api import in_each_cell

GRID = '[stores.A]\nurl = "https://127.0.0.1:1/A"\n[accounts.root]\nscopes = ["s"]\nquotas = { "*" = "1TB" }'
FULL_DISK = f"""CREATE FUNCTION fill_disk() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
    CREATE TRIGGER fill_disk BEFORE INSERT ON dids FOR EACH ROW WHEN (NEW.name = 'f{A_TURN}')
    EXECUTE FUNCTION fill_disk()"""


def test_it_does_not_claim_that_nothing_was_changed_and_can_be_repeated(root, catalogue_url):
    root.ok("POST", "/v1/apply", {"grid": GRID})
    body = {"store": "A", "files": [{"did": f"s:f{n}", "bytes": 1, "adler32": "00010001"} for n in range(A_TURN + 1)]}
    root.ok("PUT", "/v1/settings", {"cells.births": "together"})  # So that one cell takes both turns.
    in_each_cell(catalogue_url, FULL_DISK)
    refused = root("POST", "/v1/uploads", body)
    assert refused.status_code == 503 and root("GET", "/dids/s/f0").ok
    assert "Nothing was changed" not in refused.text
    in_each_cell(catalogue_url, "DROP TRIGGER fill_disk ON dids")
    root.ok("PUT", "/v1/settings", {"cells.births": "random"})
    assert all(ticket["url"] for ticket in root.ok("POST", "/v1/uploads", body))


def test_a_dataset_that_is_refused_leaves_nothing_and_does_not_fail_those_made_beside_it(root):
    root.ok("POST", "/v1/apply", {"grid": '[accounts.maker]\nscopes = ["made"]'})
    maker, nowhere = root.acting_as("maker"), [{"copies": 1, "rse_expression": "NOWHERE"}]

    def make(number):
        name, rules = [(f"good{number}", None), ("same", None), (f"bad{number}", nowhere)][number % 3]
        return maker("POST", f"/dids/made/{name}", {"type": "DATASET", "rules": rules}).status_code

    with ThreadPoolExecutor(30) as threads:
        statuses = list(threads.map(make, range(30)))
    assert (set(statuses[::3]), sorted(statuses[1::3]), set(statuses[2::3])) == ({201}, [201] + [409] * 9, {400})
    assert set(maker.ok("GET", "/dids/made/dids/search")) == {"same", *(f"good{n}" for n in range(0, 30, 3))}
