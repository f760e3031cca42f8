# Clients that give up do not recover from a long pause of the API

**Known issue (stuck or slow).** After a long pause of the API, busy clients that give a try a few seconds and repeat it at once can go on timing out.

**Status: open.**

**Found by** running `benchmarks.impatience` again for the admitted bug KH9, by a model.

**How it showed.** One API process with OpenSSL 3.0 was paused for 16 s, on a busy machine. At 1,300 calls a second, and at 600, more tries timed out than were answered until the run ended,
30 to 50 s later. That was so before and after [the fix of a flood's waits](KH5-flood-waits-for-minutes.md). With no pause it carried 1,300.
A pause of 8 s at 1,000 was not made up in 24 s either, at a load of 50 to 85, and both versions did alike side by side. Kestrel's and Rucio's clients were not part of the load.

**Cause.** As in [impatient-clients.md](../impatient-clients.md). These clients count the wait for one of their own connections against a try's 4 s, and repeat within half a second for ever. Their queue is
longer than that, so tries run out as they are sent and break their connections. The API never sees that queue, and refusals do not shorten it.

The mix's own load is such a client: its pool gives a connection to the call that has waited longest. After its host had stalled for over 10 s, two runs stayed without goodput while the API was mostly idle. We infer that this is the same bug.

**Not fixed.** That page and [lines.md](../lines.md#clients-that-give-up) have what was tried in the server. On a quiet machine it now answers a little more than is due, but more tries still time out. Clients that back off, or time a try from when it is sent, should avoid it. That was not run.

Refusing all of such a client's calls for 0.25 s after each of its hang-ups was tried too, side by side with the present code. Neither recovered.
That was one run at a load of 140, where neither carried its 600 calls a second even before the pause, so it decides nothing.

With [ticks, and refusals that need no task](../lists.md#overload), one more run at a load of 110 did not recover either. It made only about 200 connections a second, while 3,000 tries timed out.

Changes of accounts that starved after an outage of the catalogue looked alike, but [queued for a lock](account-changes-starve-after-outage.md).

**Test.** `tests/known/load/KH9-impatient-clients-after-long-pause.py`.
