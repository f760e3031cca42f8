# A tape that never ended a recall kept files from going round

**Fixed.** Version 0.5 has the bug.

**Found by** a model that read [the fix for failing sources](failing-source-blocks-the-way-round.md), and shown by another on three real cells.

**How it showed.** The link from a sound disk was off, and a stop led round it. The other copy was at a tape that mounted nothing. After `transfer.relocate_after` its link showed as failing, and the files still waited.

**Cause.** That break is `of_recall`, which `Network.is_cut` passes over, since no way round helps if the tape is the only source.

**Fix.** Such a tape no longer counts among the sources from which a way round is worked out. If it is the only one, there is none, and its recall goes on.

**Weighed, and not built.** Trip it as an ordinary break. A trial of that link would wait for a recall too.

**Cost.** The break is forgotten after an hour. Files that have not gone round by then wait for the tape again, until it trips anew.

**Test.** `tests/transfers/test_links.py`, `test_files_go_round_although_a_tape_that_brings_nothing_has_a_link`.
