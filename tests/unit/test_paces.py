"""What a rule's explanation says of its rate."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from kestrel.decisions.reports.explaining import NOBODY, OPERATOR, Group, Pace, Queued, _describe_pace
from kestrel.model.links import Link, LinkTerms

NOW = datetime(2030, 1, 1, tzinfo=UTC)


@pytest.mark.parametrize(
    ("caps", "pace", "rate", "words", "who"),
    [
        ([None], Pace(10, 1), 1000, "C has lately taken about 1 kB/s. These come from A.", NOBODY),
        ([None], Pace(10, 0.25), 1000, "4 kB/s. These come from A. Other rules' copies to C take 75% of that.", NOBODY),
        ([1200], Pace(10, 1), 1000, "capped the links from * to C at 1.2 kB/s.", OPERATOR),
        ([1200], Pace(None, 1), None, "capped", OPERATOR),
        ([10**6], Pace(10, 1), 1000, "lately", NOBODY),
        ([1200, None], Pace(10, 1), 1000, "These come from A, B.", NOBODY),
    ],
)
def test_a_cap_is_blamed_only_if_it_is_the_limit(caps, pace, rate, words, who):
    network = {(n, 2): Link(1, False, (LinkTerms("*", "C", rate=cap),) * bool(cap)) for n, cap in enumerate(caps)}
    stores = {n: SimpleNamespace(id=n, name=name) for n, name in enumerate("ABC")}
    queued = Queued(2, list(range(len(caps))), None, False, False, False, 10, 10_000, NOW, NOW, 0, None)
    group = Group(cause="", files=10, bytes=10_000)
    _describe_pace(group, SimpleNamespace(stores=stores, network=network), [queued], pace)
    assert (group.rate, group.who_can_act) == (rate, who) and words in group.limit
