# Reads that let a daemon give work up

**Status:** in use. The daemons' reads are fenced, like the API's.

Answers to clients were fenced from the start. The daemons' own reads were not, on the argument that whatever they do is
decided again in a fenced transaction. That holds for doing something. It does not hold for deciding that nothing need be done.

## How we knew
On separate machines (seed 65002, `7e75488`), two rules stayed replicating for ever, and `kestrel check` found a missing copy
with no task. Some 5,000 earlier faults had not shown it. The logs gave this order:

| Second | |
|---|---|
| 0 | The primary is cut from its standbys while its Patroni is paused. It goes on answering reads |
| 11 | Its successor is promoted |
| 22 | The two rules are made there. Their copies wait for a sick store |
| 24 | The successor freezes |
| 26 | The mover gives it up. The only server that calls itself primary is the deposed one, which is demoted 1.3 s later |
| 28 | The third node is promoted |

A mover reads its rules again each second. The deposed primary had no such rules, so the mover took them as removed, and
deleted their tasks unread. The logs do not show that read, but a test that sends this one read to an old copy of the catalogue
leaves the same breach (`tests/catalogue/test_deposed_primary.py`).

Our first guess was that a task's id had been given out again after a failover. That is possible too, and has a test, but these
rules were on the surviving timeline.

## The same fault elsewhere
We read every unfenced call. Workers looked at a file unfenced, and finished their task if it needed nothing. On an old view a
spare copy would stay for ever, an arrival on tape would never be confirmed, or a report of a loss would be dropped.

## Options
| Option | Verdict |
|---|---|
| Never turn to a server on an earlier timeline than one already seen | It narrows the gap, but a process that starts meanwhile has seen none |
| Check again in the statement that deletes a task | Cheap for a removed rule. Each other kind of "nothing to do" would need its own check |
| Fence the reads | Chosen: one rule for all. It costs a commit for each batch, not for each file |

What stays unfenced is a write, which waits for the standby by itself, or a poll whose wrong answer only delays the next look.

## Siblings found by reading
We then read the mover, the workers and the queues for the same two shapes: work that is given up, and a fault between two
questions to a store. Each of these has a test that failed first. No fault run had shown them.

| Fault | Effect | Change |
|---|---|---|
| Two registered replicas were one file under two store names, and one name lacked its mount when asked for the other's marker | The stores seemed separate. If the mount returned before the deletion, the only bytes were deleted | The marker's absence counts only if it is seen before and after the store shows its own marker, or without one the top of the file's path |
| Bytes rescued from a deletion on tape were copied aside, and that copy failed to reach tape | The rescue task had ended while its need had not, so none was queued again | The need ends while a replica there is archiving |
| The catalogue was away as a mover tried to move a rule from a dead store | It counted as a refusal, and the next try came an hour later | It is tried again at once |
| The catalogue was away as a mover reported that a rule had become hindered | The event `rule.stuck` was not written | The rule is reported again |

## The same reading of the client and the API
These too have tests that failed first.

| Fault | Effect | Change |
|---|---|---|
| A store lacked its mount during `kestrel audit manifest` | The manifest lacked its files, with no error. After a restore they would have stayed dark | A file is left out only if it is not found before and after the store shows its marker |
| A download looked for a local file of the same name only before it began | One that appeared meanwhile was replaced without `--overwrite`. Two names for one local file were both called downloaded | It looks again as it gives the name |
| The client passed on "Nothing was changed" after a lost answer, or after earlier calls of an upload or a long detachment | The sentence was true of one try, and false of the command | The client puts what it knows in its place |
| `kestrel upload run --exclude run/private` matched nothing, since paths were taken within the folder | The folder was uploaded | A pattern may also be the path itself |
| A store was away during `kestrel register` | It counted as a refusal, with exit code 1 | It is `ServiceUnavailable`, with exit code 75 |

## Paths to deletion
We also followed every path to a DELETE and to a listed replica. Each of these has a test that failed first.

| Fault | Effect | Change |
|---|---|---|
| A spare was a locked replica under a second store name. The reaper passed over that witness, and took a third copy's word | The locked bytes were deleted. If they had just vouched for deleting the third copy, none were left | A spare must differ from every good copy, not only from its witness. The price: where paths are the same, as after an import, it waits for those stores to answer |
| One store was a folder of another, under a URL that did not show it. A file was registered at the inner one under a path that did not name it | Its only copy was dark at the outer one, and was deleted | A dark file is also looked up by each ending of its path, and so goes to the reaper. |
| The converse: registered at the outer store, dark at the inner one. Or two files were registered on the same bytes, and one's copy became spare | The only copy was deleted | Registered paths are also indexed by their last 64 characters, reversed. Among a million that takes 78 bytes each, and 250 look-ups take 10 to 16 ms. Paths that Kestrel wrote are not in it |
| Bytes were put back at a path that Kestrel had written and just deleted, and were registered | A paused reaper's DELETE could still land | The registration is refused for a token's life |
| A registration, which a closed store allows, committed as that store was removed | A replica was listed at a store that no longer existed | Removal waits for registrations and dark clean-up |
| A store changed its address or medium after a registration's check | The file was listed where it had not been checked | The registration is refused |
| A store got a new address while a dark file's DELETE was failing | What lay at that path under the new address was deleted, though in no dump | It is held, like any file older than the address |
| A path that Kestrel wrote was registered as a second file, through a store around its own | Deleting the first file's replica would take the second's | The registration is refused, which spares each deletion a look-up |

## A witness that is dated ahead
In a run in namespaces (seed 63007, 400 faults), two deletions had no event. A reaper had restarted between its DELETE and the record,
and the only witness had been verified while the catalogue's clock was two hours ahead. So it seemed to be settling for two hours more.

We could have excused such files in the checker, or dated the witness again in the catalogue. A new date is unsafe when the clock is the one
that is slow: once it is put right, a young copy looks old. So each reaper times such a witness on its own monotonic clock, from when it first
meets it. A restart only makes the deletion wait longer. `tests/catalogue/test_settling.py` has both cases.
