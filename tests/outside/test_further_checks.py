"""Made-up stories of a look-up, a power cut and an upgrade in which all is well, and changes that break a promise."""

import pytest

from tests.outside.test_checks import DID, FILE, GOOD, OK, PATH, at_store, call, entry, judged

UPLOADED = {name: GOOD[name] for name in ("home", "start", "upload", "confirmed", "close")}


def replicas(at, *stores):
    pfns = {f"https://{store}/data/{PATH}": {"rse": store} for store in stores}
    row = FILE | {"name": "f", "rses": dict.fromkeys(stores), "pfns": pfns}
    return call("replicas", at, [row], body={"dids": [{"name": "f"}]})


STORIES = {
    "look-up": {
        "copy": at_store("stored", 11, "B"),
        "met": call("progress", 20, {"home": OK}, body={"ids": ["home"]}),
        "look": replicas(21, "A", "B"),
    },
    "cut": {
        "guard": at_store("stored", 11, "B"),
        "loss": at_store("damaged", 14, "A"),
        "cut": entry("fault", 13, ended=15, kind="power cut", role="store"),
    },
    "upgrade": {"upgraded": entry("upgraded", 20, finalised=True, to="2", running=["2"])},
}
SURVIVES, ENDS = "A confirmed file survives a power cut", "An upgrade ends, with no older process"
BREACHES = [  # The promise, a story, an entry, and what changes in it.
    ("A look-up shows the copies of a rule that was OK", "look-up", "look", replicas(21, "B")),
    (SURVIVES, "cut", "second loss", at_store("damaged", 14, "B")),
    (SURVIVES, "cut", "guard", entry("stored", 16)),
    (ENDS, "upgrade", "upgraded", {"finalised": False}),
    (ENDS, "upgrade", "upgraded", {"running": ["1", "2"]}),
]


@pytest.mark.parametrize(("promise", "story", "name", "change"), BREACHES)
def test_a_breach_is_found_only_after_the_change(promise, story, name, change):
    good = UPLOADED | STORIES[story]
    cases, breaches = judged(good)[promise]
    assert cases and not breaches
    assert judged(good | {name: good.get(name, {}) | change})[promise][1]


def test_an_upload_that_is_confirmed_only_after_a_power_cut_may_be_lost_in_it():
    lost = UPLOADED | STORIES["cut"] | {"guard": at_store("stored", 16, "B")}
    assert SURVIVES not in judged(lost | {"confirmed": entry("confirmed", 17, did=DID)})
