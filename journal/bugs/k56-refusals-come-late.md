# Past its limit the API refused only after seconds (K56)

**Found by** a review of the documented limits, by a model.

**How it showed.** The first refusals came after 3 s or more, and from a saturated process after 6 to 9 s. A client that gave up sooner saw a timeout.

**Cause.** A line took in every call and refused those that had waited through a burst. Refusals then queued, since a process could afford only 1,500 a second.

**Fix.** A line knows how long its calls take, and refuses as it arrives a call that it could not let in soon enough. One that waits is served, unless its queue stands still.
A refusal [in a list](../lists.md#overload) is cheap, and ten times as many may leave.

**Cost.** If a route's reads are stuck behind a lock for 1.5 s, those that wait outside its line are now refused. They had 3 s, as writes still have.

**Test.** `tests/unit/test_lines.py` has a line at three times its limit, and `tests/api/test_lines.py` one that stands still.
