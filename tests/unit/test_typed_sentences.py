"""Sentences that were written, with their meanings, before their writer had seen the grammar. They are model-labelled.

A meaning lists clauses. Each has its copies, and then words that narrow its stores: "a/b" is either, and "!a" is not a.
"""

from contextlib import suppress

import pytest

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store

CONTINENTS = {
    "europe": ["GENEVA_DISK", "GENEVA_TAPE", "LYON_DISK"],
    "north-america": ["CHICAGO_DISK", "CHICAGO_TAPE"],
    "asia": ["TOKYO_DISK", "MUMBAI_DISK"],
    "south-america": ["SAOPAULO_DISK"],
}
STORES = [
    Store(id_, name, "", "TAPE" in name, {"site": name.partition("_")[0].lower(), "continent": continent})
    for id_, (continent, name) in enumerate((key, name) for key, names in CONTINENTS.items() for name in names)
]
INDEX = StoreIndex(STORES)

# Plain, and must be accepted.
UNDERSTOOD = {
    "two copies on disk": "2 disk",
    "3 replicas on disk": "3 disk",
    "one replica on tape": "1 tape",
    "a copy on tape": "1 tape",
    "a single copy at Geneva": "1 geneva",
    "keep two copies on disk in Europe": "2 disk europe",
    "Keep 2 disk copies in Asia.": "2 disk asia",
    "1 tape copy and 2 disk copies": "1 tape; 2 disk",
    "one disk replica at Lyon": "1 disk lyon",
    "please make two copies on tape": "2 tape",
    "I want three copies on disk at different sites": "3 disk apart=site",
    "two copies on different continents": "2 any apart=continent",
    "two tape copies at two different sites": "2 tape apart=site",
    "one copy at GENEVA_DISK and one at TOKYO_DISK": "1 GENEVA_DISK; 1 TOKYO_DISK",
    "one copy at LYON_DISK for 2 weeks": "1 LYON_DISK life=14",
    "2 copies on disk for 90 days": "2 disk life=90",
    "one copy on disk in North America for six months": "1 disk north-america life=180",
    "two copies on tape, delete after 5 years": "2 tape; erase=1825",
    "one copy on disk, delete after 30d": "1 disk; erase=30",
    "one on tape at Chicago, one on tape at Geneva": "1 tape chicago; 1 tape geneva",
    "two copies in Europe and one in Asia": "2 europe; 1 asia",
    "one copy on disk in Europe or Asia": "1 disk europe/asia",
    "one copy at Tokyo or Mumbai": "1 tokyo/mumbai",
    "two copies on disk outside Europe": "2 disk !europe",
    "one copy on disk anywhere except Geneva": "1 disk !geneva",
    "two copies on disk, not at Chicago": "2 disk !chicago",
    "one copy on tape forever and two on disk for 60 days": "1 tape; 2 disk life=60",
    "two disk copies for 30 days, plus one tape copy": "2 disk life=30; 1 tape",
    "replicate to TOKYO_DISK": "1 TOKYO_DISK",
    "archive to tape": "1 tape",
    "two copies anywhere": "2 any",
    "one copy on disk in South America": "1 disk south-america",
    "three copies on disk, each on a different continent": "3 disk apart=continent",
    "at least two copies on disk": "2 disk",
    "one copy on Geneva tape": "1 tape geneva",
    "one copy on disk in Asia; one copy on tape in Europe": "1 disk asia; 1 tape europe",
    "keep one copy on disk for a year": "1 disk life=365",
    "two copies on tape at separate sites and delete after 2 years": "2 tape apart=site; erase=730",
    "one copy on disk at Tokyo for 48 hours": "1 disk tokyo life=2",
    "store 2 replicas on disk in europe, lifetime 30 days": "2 disk europe life=30",
    "one permanent copy on tape": "1 tape",
    "one copy each in Lyon and Tokyo": "1 lyon; 1 tokyo",
    "one copy each at Geneva and Chicago on tape": "1 tape geneva; 1 tape chicago",
    "one copy each on disk at Geneva, Chicago, and Tokyo": "1 disk geneva; 1 disk chicago; 1 disk tokyo",
    "two disk copies in each of Europe and Asia for 10 days": "2 disk europe life=10; 2 disk asia life=10",
    "one copy each on disk and on tape": "1 disk; 1 tape",
    "two on disk, one each at Geneva and Chicago": "1 disk geneva; 1 disk chicago",
    "one each at LYON_DISK and TOKYO_DISK for 7 days, and one on tape": "1 lyon life=7; 1 tokyo life=7; 1 tape",
    "one copy each in Lyon and Tokyo, kept for 60 days": "1 lyon life=60; 1 tokyo life=60",
    "one on disk kept for 60 days and one on tape kept forever": "1 disk life=60; 1 tape",
    "one copy on disk that expires in 10 days": "1 disk life=10",
    "one copy on disk, keep it for 10 days": "1 disk life=10",
    "keep this dataset on tape for 10 days": "1 tape life=10",
    "one copy each in Lyon and Tokyo, delete it after 14 days": "1 lyon; 1 tokyo; erase=14",
    "keep it on disk and delete it after 14 days": "1 disk; erase=14",
    "copy it to Lyon and keep it for 14 days": "1 lyon life=14",
    "one copy in Lyon and one in Tokyo, kept for 60 days": "1 lyon life=60; 1 tokyo life=60",
    "two copies on disk, delete it after 14 days": "2 disk; erase=14",
    "one copy on disk, delete it after 14 days": "1 disk life=14",
    "two copies of this dataset on disk, delete them after 14 days": "2 disk life=14",
    "one on disk and one on tape, delete them after 14 days": "1 disk life=14; 1 tape life=14",
    "one copy each in Lyon and Tokyo, delete them after 14 days": "1 lyon life=14; 1 tokyo life=14",
}

# Tricky, or plain but beyond the grammar.
MAY_BE_REFUSED = {
    "2x disk, 1x tape": "2 disk; 1 tape",
    "2 copies on European disk": "2 disk europe",
    "two copies on tape (different sites)": "2 tape apart=site",
    "two copies, one on disk and one on tape": "1 disk; 1 tape",
    "three copies, two on disk and one on tape": "2 disk; 1 tape",
    "three copies, one of them on tape": "1 tape; 2 any",
    "two copies on disk not in Europe or Asia": "2 disk !europe !asia",
    "one copy on disk neither at Geneva nor at Lyon": "1 disk !geneva !lyon",
    "one copy on disk except Tokyo and Mumbai": "1 disk !tokyo !mumbai",
    "two copies on disk, never delete": "2 disk",
    "one copy on disk and one on tape, delete the disk copy after 30 days": "1 disk life=30; 1 tape",
    "one copy on tape, and one on disk which is deleted after 30 days": "1 tape; 1 disk life=30",
    "one copy on disk for at least 30 days": "1 disk life=30",
    "one copy on disk and one on tape, both in Europe": "1 disk europe; 1 tape europe",
    "one copy on disk and one on tape, both for 30 days": "1 disk life=30; 1 tape life=30",
    "in Europe, one copy on disk and one on tape": "1 disk europe; 1 tape europe",
    "for 30 days keep one copy on disk and one on tape": "1 disk life=30; 1 tape life=30",
    "one copy on tape at Geneva and a second one elsewhere": "1 tape geneva; 1 tape !geneva",
    "one copy on disk at Geneva and two more in Asia": "1 disk geneva; 2 disk asia",
    "one copy on disk for 1 year 6 months": "1 disk life=545",
    "one copy on tape at Geneva or Chicago and one on disk at Lyon or Tokyo": (
        "1 tape geneva/chicago; 1 disk lyon/tokyo"
    ),
    "one copy on disk at Geneva or tape at Chicago": "1 GENEVA_DISK/CHICAGO_TAPE",
    "one copy on disk in Europe but not Lyon": "1 disk europe !lyon",
}

# These have two meanings, or one that no rule can have.
REFUSED = [
    "two copies on disk and tape",
    "one copy on disk and tape",
    "one copy in Europe and Asia",
    "two copies at Geneva and Lyon",
    "one copy not on tape in Europe",
    "no copies on tape",
    "at most two copies on disk",
    "one or two copies on disk",
    "one copy on tape, do not delete after 30 days",
    "one copy on tape and one on disk, delete it after 30 days",
    "one copy on disk for 30 days, then on tape",
    "one copy on tape and one on disk, keep it for 30 days",
    "one on tape and two on disk, delete them after 30 days",
    "two copies of these files on disk, delete them after 30 days",
    "two on disk, one at Lyon and one at Tokyo, delete it after 30 days",
    "two on tape and two on disk, delete it after 30 days",
    "one on tape and one on disk kept for 30 days",
    "one on tape and one each at Lyon and Tokyo for 30 days",
    "one copy on disk kept",
    "one copy each",
    "one copy each in Lyon",
    "one copy each in Lyon or Tokyo",
    "one copy each in Lyon and Tokyo or Mumbai",
    "one copy each in Europe and Lyon",
    "one copy each at Geneva and Chicago tape",
    "one copy each at Geneva and at Chicago on tape",
    "one copy each on disk and tape in Europe",
    "one copy each on tape and in Asia",
    "two each in Asia and Europe, one on disk and one on tape",
    "keep it",
    "copy it to Lyon and delete it after 14 days",
    "copy it to Lyon and delete after 30 days",
    "replicate to LYON_DISK, delete after 7 days",
    "make a copy at Lyon, delete after 7 days",
    "store a copy at Lyon, delete after 7 days",
    "put two copies on disk, then delete after 7 days",
    "archive to tape and delete after 30 days",
    "delete after 30 days, copy it to Lyon",
    "replicate to Lyon, delete it after 14 days",
    "copy these files to Lyon, then delete them after 14 days",
    "two copies of these files on disk, delete it after 14 days",
    "keep it on tape and two copies on disk, delete it after 14 days",
    "keep it on tape and one on disk, delete them after 14 days",
    "keep it on tape and two on disk, that expires in 14 days",
    "keep it on tape, one copy on disk, expiring in 14 days",
    "one on tape, and one on disk, to be kept for 14 days",
    "one at GENEVA_TAPE and one at LYON_DISK, kept for 14 days",
    "one on tape and one on disk, that expires in 3 days",
    "copy it to Lyon and Tokyo",
    "one copy on tape after 30 days",
    "one copy on disk per continent",
    "two copies on disk at the same site",
    "one copy on disk for 6m",
    "one copy on disk, preferably in Asia",
    "two copies on disk in Europe, in Asia",
    "one copy on tape; one on disk, remove after 30 days",
]


def answers_to(store, word):
    names = {"any", store.name, "tape" if store.tape else "disk", store.site, store.attributes["continent"]}
    return bool(names & set(word.lstrip("!").split("/"))) != word.startswith("!")


def labelled(meaning):
    """Each clause's copies, stores, what must differ and days; and whether the data is then erased."""
    listed, _, erase = meaning.partition("; erase=")
    clauses = []
    for copies, *words in map(str.split, listed.split(";")):
        options = dict(word.split("=") for word in words if "=" in word)
        stores = {store.id for store in STORES if all("=" in word or answers_to(store, word) for word in words)}
        clauses.append((int(copies), stores, options.get("apart"), int(options.get("life", erase or 0))))
    return clauses, bool(erase)


def parsed(text):
    sentence = parse_sentence(text, INDEX)
    clauses = []
    for clause, own in zip(sentence.clauses, sentence.clause_lifetimes or [None] * len(sentence.clauses), strict=True):
        apart, lifetime = clause.apart_by if clause.distinct_sites else None, own or sentence.lifetime
        clauses.append((clause.copies, INDEX.matching(clause.expression), apart, lifetime.days if lifetime else 0))
    return clauses, sentence.erases


@pytest.mark.parametrize("text", UNDERSTOOD)
def test_a_plain_sentence_is_understood(text):
    assert parsed(text) == labelled(UNDERSTOOD[text])


@pytest.mark.parametrize("text", MAY_BE_REFUSED)
def test_a_tricky_sentence_is_not_misread(text):
    meaning = labelled(MAY_BE_REFUSED[text])
    with suppress(InvalidObject):
        assert parsed(text) == meaning


@pytest.mark.parametrize("text", REFUSED)
def test_a_sentence_with_no_one_meaning_is_refused(text):
    with pytest.raises(InvalidObject):
        parse_sentence(text, INDEX)


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        ("two copies in Lyon and Tokyo", "its own number"),
        ("one copy on disk and tape", "its own number"),
        ("two copies, never delete", "forever"),
        ("one copy for 1,000 days", "without commas"),
    ],
)
def test_a_refusal_says_how_to_put_it(text, advice):
    with pytest.raises(InvalidObject, match=advice):
        parse_sentence(text, INDEX)
