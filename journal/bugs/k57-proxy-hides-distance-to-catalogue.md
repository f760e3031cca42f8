# A proxy hides the distance to the catalogue, and the API takes that for overload (K57)

**Known issue (stuck or slow).** With a proxy between the API and a distant catalogue, the distance is taken for overload. Calls are slow, and some fail.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** At 100 ms, calls took up to a minute, and in one run of two 21 of 200 jobs failed. See [lines.md](../lines.md).

**Cause.** Lines and deadlines allow for the round trip as the kernel has timed it, which is that to the proxy.

**Weighed.** Timing a statement instead. That grows when either end is busy, so overload would pass for distance, and widen the lines. The least time ever seen has that flaw in a process that starts under load. Not built. Naming the catalogue's own hosts avoids the bug.

**Test.** `test_the_distance_to_the_catalogue_is_known_behind_a_proxy` in `tests/known/test_overload.py` is expected to fail.
It shows the wrong distance, and not the slow calls.
