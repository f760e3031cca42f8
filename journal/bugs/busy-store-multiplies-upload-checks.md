# After a store was busy, its uploads are checked many times over

**Found by** the fault test's [case](../fault-testing/staged-cases.md) `busy-store`, which a model wrote.

**How it showed.** A store answered 429 for 100 s. Five minutes later, over 80 rules still waited for uploads that had never arrived and whose window was over.
That failed P3 in two runs of three, on a very busy machine. In the third the last such upload was given up after four minutes.

**Cause.** Each start of an upload, and each claim that its store does not answer, queues a task. None could end meanwhile, so the two verifiers held 2,400 files' checks,
several for each file. Those of one file ran side by side, and each asked the store about all of its attempts, at the slow pace that follows refusals.

**Fix.** In one verifier, the checks of a file at a store take turns. The later ones find nothing open.

In three runs since, the rules were OK 1.5, 3 and 3.7 minutes after the store's return. The machine's load differed, so that does not measure the gain. It is still slow, and a starved machine may still fail the case.

**Cost.** A check waits for the one before it. While an upload's window lasts, each of its tasks still looks for it.
Also unchanged: the pace rises by a tenth each second, so in the run that was read, no new upload to that store was sealed for about a minute.

**Test.** `tests/transfers/test_upload_troubles.py`, `test_the_tasks_that_piled_up_for_one_upload_ask_its_store_no_more_than_one_does`. Without the fix it made 12 requests in place of 2.
