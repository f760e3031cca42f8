# Copies in one dCache's queue starved the source's other destinations

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** Five files between two healthy stores waited behind copies that moved no byte.

**Cause:** The queued copies used up their account's, or all bulk work's, part of the source's slots.

**Fix:** A copy with no byte after 7 s no longer counts towards that part. It keeps its slot, so `max_outbound` holds when the queue
moves. If no slot is left for a lane with none, the newest such copy is stopped.

**Cost:** A stopped copy loses its place in the queue. Each lane keeps one, so a source with no more slots than it has queueing
destinations can still be filled by them.

**Test:** `tests/unit/test_waiting_work.py`, `test_copies_in_their_destinations_queues_leave_slots_at_the_source_for_others`. It failed
without the fix, and the reproducing script no longer shows the bug.
