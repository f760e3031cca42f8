# A lifetime ends later by each stop of Kestrel (K74)

**No bug.**

**Found by** a model that read the manual against the promises.

**How it shows.** A rule for 180 days ends later by each stop of over 10 s, and the date that is shown moves. Version 0.3 kept the date.

**Why it stays.** After a start, a long stop and a clock that has jumped ahead look the same. To count that time would let [a wrong clock end rules and undo windows early](KL11-fast-clock-ends-lifetimes.md), which loses data.
Nor could an owner extend or undo anything during the stop. An end that comes late costs only space, and the date that is shown is the one that holds. [One clock](../one-clock.md) has the options that were tried.

**Test.** `tests/catalogue/test_clock.py` demands it.
