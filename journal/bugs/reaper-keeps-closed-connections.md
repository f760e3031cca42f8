# A reaper kept closed connections for ever

**Fixed.** It was never released.

**Found by** [the soak](../nine-billion.md), in which a reaper grew from 234 to 354 MB in four short rounds. At K = 10 one had 629 MB after 22 minutes.

**How it showed.** Slowly on a quiet machine, and quickly on a starved one, where many requests time out. There a reaper had 1.1 GB after seven minutes at K = 8, with 604 open connections and 3,072 closed ones.

**Cause.** A connection remembered who had last waited on it. After a deletion in [a list](../lists-at-stores.md), that led by way of the list's entry and its answer back to the connection.
The entry was a `Struct` with `gc=False`, so no collection could see the cycle. An error that ended a whole list made another such cycle, through its traceback.

Each TLS connection has a buffer of 256 KiB. Of 300 idle ones, each took 52 kB with either allocator on small pages, and 220 kB on huge pages.

**Wrong guesses.** That huge pages only kept each peak, and that the collector ran too seldom.

**Fix.** A connection forgets its waiter as it closes, and the collector sees the entries. In another starved run, at K = 6, a reaper then had 30 and 0 closed connections after about three and four minutes. No long run has had the fix.

**Test.** `test_a_connection_whose_last_request_was_a_listed_deletion_is_freed_when_it_closes` and `test_the_error_of_a_whole_list_is_freed`. Both failed without the fix.
