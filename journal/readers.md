# Readers at sites

**Status:** in use wherever one is registered. [The manual](../docs/readers.md) has how.

## The problem
Any proof of a witness must read every byte once. Ours also wrote them: a copy within the store, which at today's load would be 1 PB a day, as much as all transfers.
On [the model of a real grid](real-grid-model.md) the stores wrote 2.5 bytes for each that was placed.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who asks whom? | The reader could fetch work from the API, and need no open port. Then orders wait in a queue, and are dated by a claim | Kestrel calls the reader. An order is one request, dated by its sender, and no state outlives it |
| What may it read? | A token for the whole store, which is signed once | A URL for one path, as users get. It works for S3 too, and a stolen reader has nothing |
| Where is it registered? | A table of its own, with routes; a setting; or a column of the store | The column. Grid files, dry runs, cells and restores then need no new code |
| Whose certificates? | Pinned pairs would need secrets in the catalogue, and a rotation of their own | The reader's is checked as a store's is, since a store that lies costs as much. Callers must be signed by the cluster's authority alone |
| Who tries it? | Each process before its first use, or the verifier for all | The verifier, which notes only changes. So the status can show it, and a reaper starts with no wait |
| Who looks at the marker? | Only we | We do, where one look speaks for every door. Elsewhere the reader does, on the connection that it reads from. For a path that Kestrel listed beside the marker, nobody need |
| What if it finds other bytes? | Condemn the replica | The verifier reads the file itself. A reader with bad memory could otherwise condemn a whole store |

The trial asks for an MD5 too. No store gives one, so a reader cannot pass by repeating the store's checksum.

## Not built
A trial for a site that has only tape, or only stores that are closed for writing. Sending the reader random bytes directly would try its sums, and not its way to the store.

## What it costs
`python -m benchmarks.readers --files 4`, at XRootD 5.9 on loopback: a file of 333 MB took the reader 0.52 to 0.67 s of CPU in three rounds, and 1.0 s with its MD5. XRootD took 0.3 to 0.4 s.
On a VM with three times as much work as cores, the reader took 1.2 to 1.8 s. At 0.6 s, the 35 deletions a second of K = 1 take 21 cores over all sites, and 5 at the busiest.

## On the model
One run each of `--real --files 100000 --big 100000 --lifetime 80 --duration 120`, side by side on one 32-core VM whose host was starved. They are too short for their K to count, and both missed.

| | `-k 1.5`, on 7 cores | `--readers --tenfold -k 10`, on 21 |
|---|---|---|
| Deletions done, of those due | 42.3 of 46.1 a second | 228.7 of 230.1 |
| Deletions in time | 89.9% | 98.6% |
| Witnesses not read wholly after their deletion fell due | 3 of 4,877 | 0 of 17,272 |
| Copies done | 65% | 50% |
| Uploads in time | 75% | 51% |
| Bytes written for each placed | 2.49 | 1.53 |
| Breaches at the stores | 0 | **905** |

The second run's reports were not kept. `kestrel check` was clean. Its busiest dCache answered uploads with 429, and many there were never confirmed.
A repeat, on a host that was starved far worse, had 353 breaches, and none from the stores' logs or files. In 342, a look-up listed the replica and gave no URL for it, at two stores that had left a ping unanswered for 3 s and so [counted as down](../docs/transfers.md).
The other 11 were answers that the load could not use, and the one that was printed far enough lacked a URL too. The load now reports a missing URL as a breach of its own kind. That the 905 were the same is inferred.
A run of `--readers --tenfold -k 0.2` had no breach.

The early readings that remained were [a bug, since fixed](bugs/older-task-dates-a-deletion.md).
