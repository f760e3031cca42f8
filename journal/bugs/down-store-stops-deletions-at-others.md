# A store that was down held up a deletion at another, with no reason given

**Known issue (stuck or slow).** A store that is down and has an adopted copy holds up the deletion of that file at a healthy store, unless it is marked exclusive and the two name different sites.

**Partly fixed.**

**Found by** an independent test of the [last look](../last-look.md), by a model.

**How it showed.** A file was adopted at three stores that named no site. While one was down, a spare copy at another was unlisted, and its bytes stayed.

**Cause.** The silent store's replica may be a link to that copy, and it was asked only after the commit.

**Fix.** For a file with an adopted replica it is asked first. The copy stays listed, and its task says why and how to end the wait.

**Cost.** The wait stays, until that store answers or is marked exclusive. One more PROPFIND for each such twin.

**Not taken.** Deleting on silence, which would take a link's target.

**Tried.** A prototype compared the two paths at registration, and let that stand for the silent store. The spare copy then went during the outage.
But where the site had since replaced its mirror by a link, as a tool against duplicates does, the listed replica at the silent store was destroyed. Today's code keeps it, so the prototype was dropped.
While that store is silent, the two cases look alike to Kestrel. Whatever deletes in one deletes in the other.

**Test.** `tests/audit/test_last_look.py`, `test_a_copy_stays_listed_while_a_store_that_may_have_a_link_to_it_is_down`.
