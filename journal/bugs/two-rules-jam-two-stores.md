# Two rules jammed two stores that had room for one dataset each

**Found by** an independent test of rules and quota, by a model.

**How it showed.** Both chose the same store, filled it, moved to the other together, and filled that.

**Cause.** Room was only what was stored or in flight.

**Fix.** A plan subtracts queued copies, reservations and its own transaction's earlier choices (`policy/room.py`). Rules that leave a store take turns, so each sees the others' choice. Old copies still stay until the new are verified.

**Cost.** Where stores have a capacity, a batch of rules reads up to 10,000 queued tasks for each. A pair that 0.2 had already jammed is freed by [dividing](kp2-rooms-add-up.md), after an hour.

**Test.** `tests/transfers/test_full_stores.py`, `test_two_datasets_are_not_sent_to_the_same_room`. Seen to fail without the fix. The script that showed it now passes.
