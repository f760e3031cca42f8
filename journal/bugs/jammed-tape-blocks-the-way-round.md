# A tape that never ends a recall keeps files from going round

**Known issue (stuck or slow).** Files do not [go round](../../docs/links.md#going-round) a link that is off while a tape that has them accepts their recall and never ends it. The status names that tape.

**Open.** Version 0.5 has the same code.

**Found by** a model that read [the fix for failing sources](failing-source-blocks-the-way-round.md), and shown by another on three real cells.

**How it shows.** The link from a sound disk is off, and a stop leads round it. The other copy is at a tape that mounts nothing. After `transfer.relocate_after` its link shows as failing, and the files still wait. `kestrel rule explain` says that nobody needs to act.

**Cause.** That break is `of_recall`, which `Network.is_cut` passes over, since no way round helps if the tape is the only source.

**Weighed, and not built.** Trip it as an ordinary break where `detours.before_a_way_round` names the tape. But a trial of that link would wait for a recall too, and ten minutes without a failure would reset it.

**Test.** `tests/known/test_stores_and_copies.py`: `test_files_go_round_although_a_tape_that_brings_nothing_has_a_link` is expected to fail.
