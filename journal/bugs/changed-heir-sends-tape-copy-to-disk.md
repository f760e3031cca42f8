# Naming another heir sends a tape's copy to disk

**Open.**

**Found by:** an independent test of the last fixes to tapes, by a model

**How it shows:** A rule keeps two copies on `A|B|T`. The tape T is drained to the tape U, which is down, and the drain is repeated with the tape V. The copy goes to the disk B and is deleted from T.

**Cause:** By reading: `_given_up` in `placement.py` does not take the dataset for short while the former heir is still among its stores.

**Why it stays:** It was found too late, and no code was tried. [Each round of fixes](medium-changes-outside-drains.md) to this choice has left holes, so it needs a simpler design.

**Test:** `tests/known/heirs/changed-heir-sends-tape-copy-to-disk.py`.
