# A download does not return to a data server that has come back

**Known issue (stuck or slow).** A download gives up a data server after 12 requests in a row with no answer, even if it comes back. Repeat the command.

**Open.**

**Found by** a reading of [a fix](dead-pool-hides-healthy-ones.md), and then shown with a scripted server, by a model.

**How it shows.** A data server drops 12 requests in a row, and then works. None of its 100 files is fetched. They are reported as unanswered, so a repeat of the command gets them.

**Cause.** Only an answer resets the count of silences, and after 12 no request is sent.

**Weighed, and not built.** A trial request now and then. At a server that hangs, each costs up to 30 s.

**Test.** `test_a_data_server_that_has_come_back_is_asked_again` in `tests/cli/test_transport.py` is expected to fail.
