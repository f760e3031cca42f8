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
`python -m benchmarks.readers --files 2`, at XRootD 5.9 on loopback, on a VM with three times as much work as cores: a file of 333 MB took the reader 1.2 to 1.8 s of CPU, and 2.5 s with its MD5. XRootD took 0.4 to 0.5 s.
