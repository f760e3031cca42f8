# A source that answers and serves nothing keeps files from going round

**Known issue (stuck or slow).** Files do not [go round](../../docs/links.md#going-round) a link that is off while another source has a link, answers, and serves nothing.

**Open.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it shows:** The link from a healthy copy is off, and a stop leads round it. The file's other copy is at a disk whose reads fail, or at a tape whose tape API is down. The rule stays stuck. If that store is wholly down, the file goes round.

**Cause:** `detours.usable_sources` leaves out only stores that are down. So a destination is not cut off while a failing source has a link to it.

**Weighed, and not built:** To count such a source as cut while a sound one remains. The planner and the mover must agree on that, also as the source recovers. No fix was tried.

**Test:** `tests/known/doors/failing-source-blocks-the-way-round.py`.
