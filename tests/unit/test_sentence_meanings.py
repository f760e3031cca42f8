"""Sentences as people write them, each with the one meaning that it may get. The meanings are model-labelled."""

from datetime import UTC, datetime, timedelta

import pytest

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store

SITES = {"CERN": ("europe", 0), "Lyon": ("europe", 1), "FNAL": ("north-america", 1), "Tokyo": ("asia", 2)}
NAMES = ["CERN_DISK", "CERN_TAPE", "Lyon_DISK", "Lyon_TAPE", "FNAL_DISK", "FNAL_TAPE", "Tokyo_DISK"]
STORES = [
    Store(n, name.upper(), "", "TAPE" in name, {"site": site, "continent": SITES[site][0], "tier": str(SITES[site][1])})
    for n, name in enumerate(NAMES)
    for site in [name.partition("_")[0]]
]
INDEX = StoreIndex(STORES)
NOW = datetime(2027, 12, 1, 23, 59, 59, tzinfo=UTC)


def meaning(text):
    """Each clause as its copies, its stores' initials (capitals for tape), what must differ, and its days."""
    sentence = parse_sentence(text, INDEX, NOW)
    said = []
    for clause, own in zip(sentence.clauses, sentence.clause_lifetimes or [None] * 9, strict=False):
        stores = [STORES[id_] for id_ in sorted(INDEX.matching(clause.expression))]
        letters = "".join(store.name[0] if store.tape else store.name[0].lower() for store in stores)
        lifetime = own or sentence.lifetime
        days = f" {lifetime / timedelta(days=1):g}d" if lifetime else ""
        said.append(f"{clause.copies} {letters}{f' /{clause.apart_by}' * clause.distinct_sites}{days}")
    return ", ".join(said) + " erase" * sentence.erases


MEANINGS = {
    "two copies of this dataset on tape at different sites, one on disk in Asia, delete after 180 days": (
        "2 CLF /site 180d, 1 t 180d erase"
    ),
    "2 tape copies": "2 CLF",
    "two tape copies and one disk copy": "2 CLF, 1 clft",
    "keep a single copy of the data on disks": "1 clft",
    "two copies at tier 1": "2 lLfF",
    "two on disk at tier-1 sites": "2 lf",
    "one on disk at tier 0 or 2": "1 ct",
    "two on disk with tier<=1": "2 clf",
    "two on disk at tier >= 1": "2 lft",
    "two copies on different continents": "2 cClLfFt /continent",
    "two on tape, each at a different site": "2 CLF /site",
    "two copies on disk, not at CERN": "2 lft",
    "two copies on disk except CERN": "2 lft",
    "one on disk anywhere except CERN and FNAL": "1 lt",
    "one on disk, but not at CERN or in Asia, and one on tape": "1 lf, 1 CLF",
    "one outside Europe on tape": "1 F",
    "at least two copies on disk": "2 clft",
    "at least two on tape and at least one on disk": "2 CLF, 1 clft",
    "two copies on tape and one on disk in Asia": "2 CLF, 1 t",
    "one on disk, and one on tape at CERN": "1 clft, 1 C",
    "one on tape and one in Asia": "1 CLF, 1 t",
    "two in Europe, one in Asia": "2 cClL, 1 t",
    "two on tape plus one at CERN": "2 CLF, 1 cC",
    "two anywhere, one on tape": "2 cClLfFt, 1 CLF",
    # Lifetimes.
    "one on tape until 2027-12-31": "1 CLF 30d",
    "one on tape forever": "1 CLF",
    "two on tape and one on disk forever": "2 CLF, 1 clft",
    "one on disk for thirty days": "1 clft 30d",
    "one copy for forty-five days on disk": "1 clft 45d",
    "for 30 days, one on disk and one on tape": "1 clft 30d, 1 CLF 30d",
    "one on disk and one on tape, for 30 days": "1 clft 30d, 1 CLF 30d",
    "one copy on disk for 30 days and one on tape": "1 clft 30d, 1 CLF",
    "two on tape forever and one on disk for 30 days": "2 CLF, 1 clft 30d",
    "two on tape for 10 years, one on disk for a week": "2 CLF 3650d, 1 clft 7d",
    "two on tape; one on disk for 30 days": "2 CLF, 1 clft 30d",
    "Keep two on tape. Keep one on disk for 30 days.": "2 CLF, 1 clft 30d",
    "one on disk for 30 days, one on tape, then delete the data after 1 year": "1 clft 30d, 1 CLF 365d erase",
    "Keep two on tape. Keep one on disk. Delete the data after 30 days.": "2 CLF 30d, 1 clft 30d erase",
    "Keep two on tape and one on disk. Delete after 30 days.": "2 CLF 30d, 1 clft 30d erase",
    "two on tape; one on disk; delete after 30 days": "2 CLF 30d, 1 clft 30d erase",
    "one on disk delete after 30 days": "1 clft 30d erase",
    # A clause that borrows from the one before, or divides it up.
    "one copy on tape at CERN and another at Lyon": "1 C, 1 L",
    "one on tape at CERN and another outside Europe": "1 C, 1 F",
    "one on tape at CERN and another anywhere in Asia": "1 C, 1 t",
    "one on tape at CERN and another on disk at Lyon": "1 C, 1 l",
    "one on tape at CERN and another at LYON_DISK": "1 C, 1 l",
    "one on tape at CERN, another at Lyon and another at FNAL": "1 C, 1 L, 1 F",
    "two copies on tape, one at CERN and one at FNAL": "1 C, 1 F",
    "two copies on tape at different sites: one at CERN and the other at FNAL": "1 C, 1 F",
    "two on tape, one at CERN and one at FNAL, and one on disk": "1 C, 1 F, 1 clft",
    "two on tape, one at Tokyo and one at FNAL": "1 , 1 F",
    "two copies on different continents, one in Europe and one in Asia": "1 cClL, 1 t",
    "three copies, two on disk and one on tape": "2 clft, 1 CLF",
    "two in Europe for 30 days, one on disk and one on tape": "1 cl 30d, 1 CL 30d",
    # Alternatives.
    "one copy on disk in Asia or on tape": "1 CLFt",
    "one on disk in Asia or on tape in Europe": "1 CLt",
    "one on disk in Asia or Europe": "1 clt",
    "one on disk in Asia or Europe or on tape": "1 cClLFt",
    "one on tape at CERN or at FNAL": "1 CF",
    "one on disk or tape in Europe": "1 cClL",
    "one on disk or on tape": "1 cClLfFt",
    "one on tape or in Asia": "1 CLFt",
    "one on disk in Asia or at CERN_TAPE": "1 Ct",
    "one on CERN tape or FNAL tape": "1 CF",
    "one at CERN tape or on disk in Asia": "1 Ct",
    "one on disk at CERN, Lyon or Tokyo": "1 clt",
}

REFUSED = [
    "one on tape and one on disk for 30 days",
    "one on tape, one on disk for 30 days",
    "one on disk, for 30 days, one on tape",
    "one on disk, delete after 30 days, one on tape",
    "one on tape; one on disk, delete after 30 days",
    "one on tape and one on disk delete after 30 days",
    "one on tape forever, delete after 30 days",
    "one on tape forever, one on disk, delete after 30 days",
    "one on tape for a year, one on disk, delete after 30 days",
    "for a year, one on tape, and for 30 days, one on disk",
    "one on disk for 30 days, then one on tape",
    "one on disk for 1 year and 6 months",
    "one on disk for another year",
    "one on disk for 1,000 days",
    "one on tape at CERN and one at Lyon",
    "one on tape and another in Europe",
    "one at CERN_TAPE and another at Lyon",
    "one at CERN for 30 days and another at Lyon",
    "one at CERN and one at FNAL on tape",
    "one at CERN, one at FNAL on tape",
    "one at CERN on tape and one on disk",
    "one on disk and one on tape at CERN",
    "one on disk and one on tape at different sites",
    "two on disk and two on tape at different sites",
    "one on tape and one on disk except CERN",
    "one on tape and one on disk, not at CERN",
    "two on disk, one in Asia",
    "three on disk, one in Asia and one in Europe",
    "two on tape, one at CERN, one at FNAL, one at Lyon",
    "two on tape, one copy at CERN and one copy at FNAL",
    "two on tape; one at CERN and one at FNAL",
    "two on tape at different sites, one at CERN and one in Europe",
    "two copies: one on tape",
    "two copies anywhere, one on disk and one on tape",
    "two on tape; one on disk, keep for 30 days",
    "two on disk and at least one in Asia",
    "two on disk, one of them in Asia",
    "two copies on tape and two copies",
    "one on disk in Asia and one on tape, two copies in all",
    "at most two on disk",
    "no copies at CERN",
    "one on tape or on disk in Asia",
    "one in Asia on disk or on tape",
    "one in Europe at tier 1 or in Asia",
    "one on disk in Europe or on tape, not at CERN",
    "one copy of this dataset on disk, delete it after 30 days",
    "two on tape and two on disk, one at CERN and one at FNAL",
    "one outside Europe or on tape",
    "one outside Europe or in Asia",
    "one not on tape in Europe",
    "one on disk at LYON_DISK or CERN_TAPE",
    "one at CERN or two at FNAL",
    "one in -Europe",
    "another on disk",
    "three copies on disk and one on tape, two in Europe and one in Asia",
    "one on disk and one on tape, one in Europe and one in Asia",
    "keep one on tape, keep one on disk, for 30 days",
    "one on tape, and keep one on disk, delete after 30 days",
    "three copies at two different sites",
    "one permanent copy on tape for 30 days",
    "one permanent copy on tape and one on disk, delete after 30 days",
    "replicate to CERN and Lyon",
    "For 30 days, keep one copy on disk. Keep one copy on tape.",
    "Delete after 30 days: one on disk. Keep one on tape.",
    "for 30 days one on disk; one on tape",
    "Keep two copies on tape. Plus one on disk, for 30 days.",
    "Keep two copies on tape. And one on disk, delete after 30 days.",
    "Keep two copies on tape. Keep one on disk. Delete after 30 days.",
    "one on tape; and another anywhere, keep for 7d",
    "two copies on different continents, one at tier 0 and one at tier 2",
    "two copies at different sites: one on disk in Asia and one on tape",
    "two copies at different sites: one on tape at Tokyo and one on disk at Tokyo",
    "archive to CERN or FNAL tape",
    "archive to FNAL",
    "one on CERN tape and one at FNAL",
    "one at CERN and one at FNAL tape",
    "two copies on CERN, Lyon or FNAL tape",
    "one copy at CERN tape or disk",
    "one copy not at CERN or FNAL tape",
    "two copies at tier 0 and 1 on tape",
    "two copies with tier=1 and 2 in Asia",
    "one on tape, delete after 1.000 days",
]


@pytest.mark.parametrize("text", MEANINGS)
def test_a_sentence_gets_its_plain_meaning(text):
    assert meaning(text) == MEANINGS[text]


@pytest.mark.parametrize("text", REFUSED)
def test_a_sentence_with_no_one_meaning_is_refused(text):
    with pytest.raises(InvalidObject):
        parse_sentence(text, INDEX, NOW)
