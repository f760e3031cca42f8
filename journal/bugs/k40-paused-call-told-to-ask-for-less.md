# A call whose session was only paused is told to ask for less

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A call that can be large gets 422 `TookTooLong` if its PostgreSQL process was only paused. Clients do not repeat it.

**Cause.** `api/loans.py` [cannot tell a pause from work](paused-backend-called-too-long.md) by the time taken.

**Test.** `tests/known/test_calls.py`: `test_a_call_on_an_unbounded_route_is_tried_again_if_its_session_was_only_paused` is expected to fail. It drops a loan's connection late, with no server. A fix must give it a way to say that the session was paused.
