"""Packs events into rows of `event_batches`. The view `events` reads the same layout in SQL."""

from collections.abc import Iterator, Sequence

import msgspec

from kestrel.catalogue.db.statements import array_text
from kestrel.model.events import Event

MOST_EVENTS = 128  # The step between the ids of two rows.
MOST_WORDS = 256  # A byte tells them apart.


def packed(events: Sequence[Event], actor: str) -> Iterator[tuple[str, bytes, str]]:
    """The columns `dids`, `codes` and `words` of each row. `actor` is for the events that name none."""
    for start in range(0, len(events), MOST_EVENTS):
        yield from _rows(events[start : start + MOST_EVENTS], actor)


def _rows(events: Sequence[Event], actor: str) -> Iterator[tuple[str, bytes, str]]:
    kinds, dids, rules, stores, details, actors = zip(*events, strict=True)
    fields = kinds + rules + stores + details + tuple([one or None for one in actors])
    places = {word: place for place, word in enumerate(dict.fromkeys((actor, *fields)))}
    if len(places) > MOST_WORDS:
        yield from _rows(events[: len(events) // 2], actor)
        yield from _rows(events[len(events) // 2 :], actor)
        return
    words = msgspec.json.encode([word if word is None else str(word) for word in places]).decode()
    yield array_text(dids), bytes(map(places.__getitem__, fields)), words
