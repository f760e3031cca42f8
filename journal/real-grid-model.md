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
