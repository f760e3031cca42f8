# Telling a workflow that its data is complete

**The problem.** For one dataset written by three jobs, `rule.ok` came four times: first while it was empty, and not after the close. There was only a feed to poll.
The options below were weighed by argument and by forced races, not by timing.

## Who notices a close

A close changes no lock, so nothing made the announcer look.

| Option | Verdict |
|---|---|
| The close looks up the rules above, and stirs them | It misses a container's rule that is stated and found OK before the close commits |
| The close queues an empty walk | Rules would turn `REPLICATING` for a moment, and `rule.ok` would come once more |
| Only the dataset's home stirs | The container's home may look while another part still has the close prepared, and is never asked again |
| **A trigger queues the collection, in each cell that gets the close** | Chosen. The announcer finds the rules after the commit. The same trigger on `links` replaced two look-ups in the code for detaching |

Whether all is closed is read in the snapshot that counts the locks, so each part's verdict is final by itself. A reader must list the parts *after* it has seen the home closed.
The event comes from the `RETURNING` of the update that marks the rule, which mostly is the one that announces `OK`. The first version announced a rule again after an undo, which states it anew: the mark now goes with the ended rule.

The statement that reads progress became dearer. Timed alternately 900 times on a loaded machine, its median went from 175 to 188 µs for one rule,
and from 515 to 551 µs for 40, all on open datasets. The mix was not timed.

A dataset may be closed while a file only settles, so we feared that the event could come without that file. It cannot: the file's lock is unmet meanwhile, and a file that was once verified is never abandoned.
If its last copy vanishes, also after an undone move, it stays in its datasets as a lost file and the rule is stuck. A test in `tests/transfers/test_saving.py` forces six such ends, and needed no fix.

## Where a webhook keeps its place

| Option | Verdict |
|---|---|
| An outbox row for each event and webhook | Every writing transaction would pay |
| One reader in cell 0, with the feed's cursor | A restore refuses every cursor, one process would carry all cells' events, and trimming would have to ask cell 0 |
| **Each cell sends its own, and keeps its place in local columns of a copied row** | Chosen. The place goes back with the events in any restore or failover, and trimming stops at it |

A dump that is loaded on another server may have its events renumbered. The places are renumbered in the same statement, to before the first event that was not sent.
The feed's head is the oldest running transaction, which may lie before events that have committed. So the row also keeps the snapshot in which it was added.

The price of "at least once" is that a dead receiver keeps history from being trimmed. Dropping its events instead would fail the one user who most needs them.
