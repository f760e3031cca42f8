# A request in a list was repeated at once, whatever `Retry-After` said

**Found by** a model that read the lists' code.

**Cause.** A list hands a refused file back to its caller, who knew nothing of the refusal and asked alone.

**Fix.** The store's pace begins with the rest that it asked for.

**Cost.** That holds back the process's other requests to that store too, for a minute at most.

**Test.** `test_a_listed_request_that_was_one_too_many_waits_as_long_as_it_is_asked_to` in `tests/drivers/test_lists.py`.
