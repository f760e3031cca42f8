# A crowd of callers kept a new primary from naming its standby

**Fixed.**

**Found by** [the run with 9 billion files](../nine-billion.md), at K = 100 on 131 VMs.

**How it showed.** A cell's standby was promoted 2 s after its primary was killed, and the third node followed it 2 s later. But no write was acknowledged for over 100 s, until the load had ended.
Every 3.4 s the log said that PostgreSQL had not taken `synchronous_standby_names`.

**Cause.** To know that the postmaster had told all its children of a new setting, Kestrel made a connection, and gave it 3 s. Meanwhile commits waited for a standby, and hundreds of processes gave up on them and connected again.
The server's three starved cores began over 100 sessions a second, so ours never had its turn. That is inferred from the log; the test shows that slow connections suffice. The 68 s without writes in an earlier starved fault run may have been the same.

**Fix.** The proof needs no connection. The postmaster signals its children in rounds, one after another, and a session can see each in `pg_conf_load_time()`. The first round to reach us may have begun before the file was written. The second began afterwards, and is over once the third reaches us.

**Cost.** Three reloads for each change of the setting, in place of one and a connection. The crowd itself is not thinned, and a standby that must connect anew still queues in it. The fix has not run on many machines.

**Test.** `test_a_name_moves_while_the_server_is_slow_to_take_connections`. `test_no_name_moves_before_the_server_has_taken_the_setting` guards the proof, and is unchanged.
