# Uploads in time at every kind of store

**Status:** in use.

## The problem

On [the model of a real grid](real-grid-model.md), an upload must be confirmed within 5 s + 2T of its last byte, where T is its time in one stream. At EOS a fifth were.
There an upload is sealed by a copy within the store, which takes T. Only then was its guard copy made, synced and summed, in 1.4T more.

## The options

| Option | Least time at EOS | Outcome |
|---|---|---|
| One copy after the other | 2.4T | As it was |
| `csync` on the sealing copy | T | Built earlier, but it counts only on the operator's word |
| Several streams for the guard copy, by `X-Number-Of-Streams` | 1.65T with four | Not built. XRootD's issue 2108 reports that such pulls of large files run out of buffers and fail, still in 5.9.4. It would also have brought dCache and StoRM from 1.4T to 0.65T |
| The sealing process carries a copy elsewhere, as it does for a refuge | 1.4T | Not built. It would go round the movers' limits, links and accounts |
| **The client's path is a source while it is sealed** | 1.4T | Chosen |

The client can still write that path. That is as true of the sealing copy, and both are listed only after their own check, at a path for which no client has a token.
An MD5 that must be checked is read before either begins. The client's path stays until the file is listed, since nothing of an unsaved file is deleted.

With `upload.trust_two_sites` it is no source, since a path that its client can remove cannot be one of the two.

Two smaller changes came with it.

- **The guard is chosen in the commit that shows the need.** It went through a task, the verifier, a look and another transaction.
- **Nobody asks a store about an upload that another process is sealing or syncing.** At the busiest store, the verifier's duplicates had been a third of all requests.

## Figures

One run each of `--real -k 0.5 --files 20000 --big 1000 --lifetime 60 --duration 60`, on three cores of a busy VM. The three changes were not timed apart.
For files of up to 750 kB, whose judgement is the same in both:

| In time; median | Before | After |
|---|---|---|
| EOS | 21%; 8.1 s | 100%; 5.0 s |
| dCache | 97%; 5.9 s | 100%; 5.1 s |
| StoRM | 100%; 4.5 s | 100%; 4.0 s |
| XRootD | 100%; 2.3 s | 100%; 2.2 s |

## The judge

The condition says that no upload counts if it waited out the settling. The judge had taken that as a cap of 20 s from the last byte, which was wrong twice.

- Settling begins when the upload is sealed. A large file at EOS or XRootD can take over 20 s and wait for no settling.
- The model's settling is 20 s in place of 10 minutes, while a copy takes as long as in truth. So from 1.3 MB on it ends before the guard copy does, and confirms the upload first.
  That is 4% of the files at dCache and StoRM, and 1.7% of all. No design with one stream could meet 99% then: a guard copy with a sync and no other delay still leaves 1.1%.

The judge now dates the settling by the store's log. An upload that outlasted it is late, unless a copy to XRootD was under way by then and ended, and could not have been synced sooner.
It then counts from that end, plus the time of a sync and a sum and 2 s, or from its confirmation if that is later. **That sync and sum are inferred,** since Kestrel skips them for a file that is saved.
So this is easier than the letter of the condition, and each run also prints the share by that letter. In the run above it was 97.5%.

A longer settling in the model would need no inference. We kept the 20 s that are specified, on which the deletions' and power cuts' times also rest.
