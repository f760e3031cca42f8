# The mover's thresholds

These are the thresholds of 0.6, in one place. [The manual](../docs/mover.md) has the words and the design, and [scheduling transfers](scheduling.md) the measurements.

## Beginning a copy

A busy mover commits about five times a second, and one transaction begins copies, records others and settles tasks. An idle mover commits at once.

No slot should stand empty while a path is being committed. So a copy that is expected to be quick books as little as an eighth of a slot,
and is prepared a quarter of a second ahead. If it has no slot after 2 s, or a store closes, its path is forgotten and its file is ready again.

A copy that moves no byte, as from a dead pool, can give way to waiting files after 7 s, and twice that with each try. While its link moves bytes, [it keeps its place](bugs/queued-copies-taken-for-hanging.md) until 7 s after one that began 2 s later has come through.

A copy is sent within 10 minutes of asking for its path, or not at all. Once five movers have found the copy of one file cut short, that file rests, for up to an hour.

## Which mover drives a store

Each destination is leased to one mover, and the leases are spread by the stores' copies a second. Before a store changes movers, its copies in
flight get 1.5 s to end, or up to 8 s while they keep ending. If more are left than it makes in a second, it stays where it is, so long copies are not thrown away. For 30 s after an outage, a store counts
as twice its earlier load, so that its mover hands back the stores that it was given meanwhile.

A store gains another mover as a helper if it takes over 600 copies a second, and more than the mean mover makes. Copies that wait for it count too, up to as many again. It gains more while that is
still so. They divide its files by id and its inbound slots equally, and each is fair among its own files. So a store never has more movers than `max_inbound`. Helpers leave when the store is quiet.

A source is read by many movers. Half of its `max_outbound` is divided among them in advance, and they borrow from the other half as they need it.
Copies that began when there were fewer movers come out of the others' shares until they end.
If there are too few to share, a mover starts copies in a slot for 2 s, and then it goes to the one that has waited longest.

A copy that has moved no byte in 7 s, as in a dCache's queue, keeps its slot at the source but no longer counts towards its account's four fifths, or bulk work's.
If the source has no slot left for a lane with none, or a loan is called in for another mover, the newest such copy is stopped. Each lane keeps its oldest.

## Limits that adapt

| Limit | Starts at | How it changes |
|---|---|---|
| A lane's window | 32, or 4 after a store was sick | It doubles while that raises throughput or most copies take under 0.75 s, tries a quarter less now and then, and halves when most copies fail. |
| The slots that a mover uses at a port | 64 | They grow by at most a quarter in 0.25 s, and only while copies make progress. |
| The slots that bulk work, or one flow of ordinary work, may fill at a destination | All | They fall by a fifth a second while the checks of files over 32 MB take 1.3 times their best, down to a sixth of `max_inbound`. Under 1.2 times they grow again. |
| Those of a bulk lane, while other work uses either of its stores | All | Likewise by the time of its own copies, down to a sixteenth. |
| Bulk copies that wait for their paths | 64 | It grows to `transfer.bulk_window`. It falls while ordinary work's round trips to the catalogue take 1.5 ms longer than on idle machines, but not below 64, nor below 0.6 of the ordinary copies that begin in 0.25 s. |
| Bulk copies that begin in 0.25 s | No limit | Beside over 100 ordinary copies a second, it halves while the mover uses over half a core or those round trips are slow, down to the same floor. |
| One account's other copies that wait for their paths | 300 | It grows to 500, and falls back while those round trips take 8 ms longer. |

The last three keep a large rule, or a flood of small ones, from slowing the mover and the catalogue for everyone else. Those on waiting copies fall as far as 8 while the mover
itself runs late. A flood also gets transactions of its own.

## When a breaker trips

| [State](../docs/transfers.md#sick-stores) | It trips when | It resets when |
|---|---|---|
| Down | A copy fails, a link is silent for 0.5 s, or the store has been idle for 10 s. Then two pings of the store's marker folder fail, in 1 s and 3 s, and no other mover reaches it. | The store has answered for 0.5 s, or for up to 12 s if it keeps flapping. |
| Failing | The store answers pings, but 10 different files fail among its last 20 copies. | Two trials in a row succeed, or none has failed for a minute. |
| Crawling | For two spells of 5 s the store carries under a tenth of its recent best, in both files and bytes, and takes over 0.75 s to answer any mover's ping. This trips the breaker for writing, or else that for reading. | It answers two pings promptly. After 10 minutes its new speed counts as usual. |

Idle stores get 20 pings a second at most from all movers together, so each of 1,000 gets one in 50 s. None goes to a store that is switched off or in downtime.
A store that is down gets two pings a second from its mover, which sends at most 50 for all such stores. Any other process that found it down pings it every 5 s.
Its waiting work is queued anew only if the files gain a source. A flow that lacks only a source has all its tasks looked at for one, at once
and then for at most a tenth of the time. At a redirector a ping that is slow is sent up to eight times, since one data server may hang.

A failed copy counts against a store only once the side is known. If the store's error does not say, the mover checks
the destination and reads the source itself. What stays unclear counts only when it happens with two different peers.
A file that is missing at its source counts against nobody: the verifier probes that replica.

A process that cannot reach a store asks the movers, and waits up to 3 s for their pings. If one of them reaches it, the process leaves the store
to others until it reaches it again. A mover gives up its lease, and a verifier or reaper its tasks. An API process answers `pending` to an upload's
finish, and a verifier checks that upload about 5 s after its start.

## Changing sources

A copy chooses among at most 8 of its cheapest sources, and each destination draws its own 8. A link that is over four times slower than the best is used only for a backlog long enough to gain by it. It
passes a file to a faster link if that would finish the file and all the rest sooner.

A source whose checks the same mover finds that slow is the last choice. An unmeasured link is tried first, with one copy. Once a destination has met a link four times slower than its best, an unmeasured one counts as twice as slow as that best.

A copy that is at least 4 s old and under a quarter done starts again from another source, if that link has been measured and
would take under a fifth of the time that is left. The margin is wider at busy stores and in a long backlog. With over 10 minutes left it also tries a dearer source that has not been measured. Only a first try does so.

## Waiting for a better source

So that a file [crosses between continents once](../docs/links.md#one-crossing), a copy waits in these cases. None waits for a link that has [stalled](../docs/storage.md#busy-stores), or if it takes under 0.1 s at the same cost.

| The file is | And from there it would be | It waits |
|---|---|---|
| On its way to another disk | Cheaper | Until that copy ends |
| On its way to another disk | Over twice as quick, or not yet measured | Likewise. But once nothing has come from there for 2 s, plus three times what a copy takes on its own link, one copy goes ahead. If that ends first, all follow after as long again |
| Wanted at a disk that is cheaper to reach | Cheaper | 5 s, for that copy to begin |
| Wanted at a disk, and this copy is for tape | Cheaper | Until nothing has come from that disk for 5 s |
| Wanted at several distant tape stores, and at no disk near them | Cheaper for all together | Until it has reached a disk near them, as a [stop](../docs/links.md#going-round), or nothing has come from there for 30 s |
| To go to or from a distant tape | | 1 s, for rules that are stated with its own |
| Being recalled for another disk | | Until it is there, or that disk's files have lain in the buffer for 30 s and a second for each MB |

## Stops

A link fails after three copies in a row, over 3 s or more. One is enough if that file has several sources and has failed three times, and the link has carried nothing for two minutes. Ten minutes without a failure reset it.
A source's own failures, such as refused recalls, count against its link only if the file has another source whose link is off or failing.

A copy at a [stop](../docs/links.md#going-round) has a lock that is not among its rule's counts. A file that cannot go on gives that up, if a copy that its `--source` allows can bring it there again.

| Because | It gives way |
|---|---|
| Its rule or activity is paused | At once |
| Its stores are closed or full, or have been sick for `transfer.recall_after` | Only at a stop with a capacity: when that is nearly full, or after 15 minutes there |
| Its store has been busy for as long | Likewise, if the stop is over half full. Files for that store then fill only half of it |
| Its rule is stuck at a full stop further on | As for a closed store. But of two that wait for each other, only one gives way before the 15 minutes |
