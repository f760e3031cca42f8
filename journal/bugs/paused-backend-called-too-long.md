# A small call was refused as too long when its PostgreSQL session was paused

**Fixed.** The time taken cannot tell a pause from work, so it no longer decides alone. Only a route that is declared `unbounded`, a body of over 1,000 values, or work that turned out lengthy can get 422. Every other call is tried again, and then gets 503. The second try is gone, and [a paused session is recognised](k40-paused-call-told-to-ask-for-less.md) instead. A route that is wrongly left undeclared would be repeated by its client. The rest of this page is as of its time.

**Found by** an independent test of the core, by a model.

**How it showed.** One session was stopped for 30 s. The call that had it, which set one metadata key, got 422 `TookTooLong`, so its client did not repeat it. 0.2 does the same.

**Cause.** `api/gate/loans.py` took any connection that was lost late, while the catalogue committed for others, for too much work.

**Fix.** The catalogue ends a transaction after 20 s. Work that only our own deadline of 25 s stops gets one more try. If that runs out of time too, the call is
refused there and then: the patience for retries is over by that time, and its 503 would have the client repeat for ever.

**Cost.** A read of several statements that really is too long runs twice, and is refused after 50 s, not 25.

**Left open then.** A session that goes on between the 20th and the 25th second ends itself as one that was at work does, and the call gets 422. Nothing is changed
by such a call. Giving those a second try too would run every transaction that is too long twice, with its locks.
A call whose second session is paused as well gets 422 too. The reproducing script does that at times, since it pauses the next session as it lets one go.

**Test.** `tests/api/test_stalled_sessions.py`.
