# A restore or a dump hung when the primary's machine went silent

**Found by** an independent check of clients' requests against every promise, by a model.

**How it showed.** The cluster took writes again after 4 s. The command was still waiting after 150 s.

**Cause.** Neither it nor PostgreSQL's programs watched for another primary, or had a time limit.

**Fix.** Both watch the servers throughout, and end with an error once another is primary.

**Cost.** Three idle connections. A dump that the old primary could have finished is given up.

**Test.** `test_a_failover_ends_a_dump_or_a_restore_that_waits_for_its_server` in `tests/launcher/test_one_primary.py`.

**Tried, or left.** The pool's keepalives would end an hours-long restore at any four seconds of silence, so they were not used. With no other primary, the command still waits as long as TCP does.
