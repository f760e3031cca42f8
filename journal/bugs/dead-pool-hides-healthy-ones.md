# One dead data server made a download give its whole store up

**Found by** a reading of the client, by a model.

**How it showed.** With 20 files on a dead server, a later one on a healthy server was not fetched.

**Cause.** Twelve silences in a row counted against the store, though its door had answered each with a redirect.

**Fix.** A silence counts against the host that was silent. After twelve, redirects to that host are not followed.

**Cost.** The door is still asked for each of that server's files. A door that passes the bytes on itself, and hangs, cannot be told from one that is down.

**Test.** `tests/cli/test_transport.py`, `test_a_dead_data_server_is_given_up_and_hides_no_other`.
