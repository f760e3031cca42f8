# A model of a real grid

**Status:** built. [The manual](../docs/performance/real-grid.md) has the model and its figures.

## The problem

K was 115 on files of 8 kB at stores that answer at once and never settle. A review found that with real files deletion keeps up only to about K = 0.7, and that an upload waits ten minutes. No benchmark could show a gain there.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which stores? | The Go ones are quick, but have no dialects. The Python ones have them, and K is small here | Python, with streams, disks, summing and regions added. At K = 0.5 the whole machine used 4 cores |
| How do sizes reach the stores, the load and the loader? | An option in each, or the name | The name: those that begin with `real.` are large. Nothing can be set differently in two places |
| How are Kestrel's built-in sizes scaled? | A setting of the catalogue would have to be passed into pure functions and the drivers | A setting of the launcher, read once by each process. The code's paths stay the same |
| How does a store know its peer's distance? | All are on loopback | The store that pulls names itself in a header. dCache's limit for each address goes by that too |

## What failed

The first run, on a machine at load 100, had half its stores called down: stand-ins run at a low priority, and 16 shared a process. It now puts three in each, and needs a quiet machine.

## What the first runs showed

- **The guess of 0.7 holds:** deletions kept up at K = 0.5, and 80% were done at K = 1. But even at 0.5 a fifth were late. Why is not traced.
- **At K = 1, a sixth of the warm-up's uploads and rules never ended** within 120 s and 4T. Not traced.
- **Two repairs in five never ended, even at K = 0.5.** In one look at the status, a store said that a replica which is not found counts as lost only after a day, since a data server may be away. That this explains them is inferred.
- **Some witnesses were read just before their deletion fell due,** 4 to 7% with rules of 60 s, and up to 0.3% with rules of 240 s. In five examples the reading ended under 3 s before, or began before and ended after.
  Kestrel counts a copy that was checked after the deletion was queued as a reading, which would explain it. The condition was left as strict as it is specified.
- Kestrel and its catalogue used 2.4 to 3 cores at each K, including the big rule's share.

## Why uploads still miss

With [syncs](synced-uploads.md), 73 to 84% are in time. T is a file's time in one stream, and a sync or a sum takes a fifth of it.

| Upload to | Least time, besides round trips | Against a limit of 5 s + 2T, and at most 20 s |
|---|---|---|
| XRootD | 0.4T | Too long for 0.2% of files |
| dCache or StoRM | 1.4T, with its guard copy | Too long from 1.4 MB on, which is 3.5% of files |
| EOS | 2.4T, with its sealing copy too | Too long from 0.8 MB on. Round trips take about 4 s more, so most smaller ones miss as well |

Over half of the uploads need a guard copy, so about 2% miss with no delay at all. That comes from the model: its settling is 20 s in place of 10 minutes, while a copy takes as long as in truth. The condition was left as it is.
EOS's misses are Kestrel's own. Its guard copy could be pulled from the client's path while the sealing copy is made, which would bring it to 1.4T. At K = 1.5 the small uploads to other stores also fell to 75 to 93%, on a starved host. That is not traced.

## The first runs' riddles

- **Every store had failed its trial of moves,** since the trial's 6 MB were not scaled and its write had no time for a slow link. So each upload was copied within its store, and left a path behind.
- **Warm-up work that never ended** fell from a sixth at K = 1 to 0.2% at 0.75 and 0.8% at 1.5, with that and the syncs. Some of the rest were [uploads to EOS behind a hung store](bugs/hung-store-holds-up-uploads-to-eos.md), and some are large files that the load gave up.
- **Repairs:** all 10 in those two runs ended, and 9 in time. Why they did not before is only inferred. A deletion whose witness has such a leftover beside it hands the reading to the verifier, in the queue of readers' reports and as urgently.
  With moves failing, 165 of those were waiting at K = 1. The patience for a data server that is away does not apply, since the stand-in's lost files are known to be missing at once.
