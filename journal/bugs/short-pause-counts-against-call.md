# A short pause of one session counts as the call's own time

**Known issue (stuck or slow).** If one PostgreSQL process alone is paused for under 20 s, that counts as its call's time. A large call can then get 422, though a repeat would succeed.

**Open.** It is what the fix of [K40](k40-paused-call-told-to-ask-for-less.md) left.

**Found by** the model that made that fix.

**How it shows.** One PostgreSQL process is stopped for 15 s, while the others commit. Its call can be large, and needs 6 s. It gets 422, so its client does not repeat it. Nothing is changed.
A pause of the whole server, or of the API, [is recognised](outage-of-a-cell-counts-against-call.md).

**Cause.** The server's limit is in elapsed time. From another session, a stopped process looks like one that computes.

**Weighed, and not built.** A second try for all would run each call that is really too long twice, with its locks. Reading the process's state or its CPU time needs a superuser, which the API must not be.

**Test.** `test_a_short_pause_of_its_session_is_not_held_against_a_call` in `tests/known/test_overload.py` is expected to fail.
