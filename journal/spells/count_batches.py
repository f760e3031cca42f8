"""Counts the batches that random calls make, with whole pauses and with those of a Spell, on a made-up clock."""

import random
from types import SimpleNamespace

from kestrel.runner import spells

WORK = 0.003  # Seconds for a batch.


def batches(rate, pace, shortened):
    chance, clock = random.Random(1), SimpleNamespace(now=1000.0)
    spells.time = SimpleNamespace(monotonic=lambda: clock.now)
    spell, start, count = spells.Spell(), 0.0, 0
    for _ in range(100_000):
        clock.now += chance.expovariate(rate)
        spell.note_call(pace)
        if clock.now > start:  # It is the first of a new batch.
            start = max(clock.now, start + max(WORK, spell.shorten(pace) if shortened else pace))
            count += 1
    return count * rate / 100_000


print("pace  calls/s  batches/s: whole, shortened")
for pace in (0.01, 0.05, 0.12):
    for rate in (2, 5, 10, 20, 50, 200):
        print(f"{pace:<6}{rate:>7}{batches(rate, pace, False):9.1f}{batches(rate, pace, True):7.1f}")
