# A connection that opened as word of a take-over came was kept

**Fixed.**

**Found by** CI. In `test_an_api_that_is_cut_off_with_the_old_nodes_hears_of_the_take_over_from_a_store`, an API read the sign 25 ms after it began to listen, and then acknowledged a write.

**Cause.** A pool leaves its primary by ending the open connections, and letting the deadlines of the opening ones expire. That takes a turn of the loop. A connection that completed in that turn was in neither group, and stayed in use.
After a failover the fence catches that. Two old nodes pass it together, so what the API acknowledged there would be given up. That this race caused CI's failure is inferred from the log's times.

**Fix.** A connection whose deadline was moved is ended, although it has opened.

**Test.** `test_a_connection_that_opens_just_as_word_comes_is_not_kept`.
