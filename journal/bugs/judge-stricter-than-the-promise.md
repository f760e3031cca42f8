# The simulation's judge was stricter than the promise on witnesses, and also laxer

**Fixed.** The fault was in the tests. Kestrel is unchanged.

**Found by** seeds 58109 and 8138, which each reported that a file's last good bytes had gone.

| Seed | The witness was read | It rotted | The other copy's store was | That copy went |
|---|---|---|---|---|
| 58109 | At 86.1 s, on tape | 89.1 s | Down from 68.4 to 108.4 s | 111.2 s |
| 8138 | At 92.4 s, by a copy within its store | 104.2 s | Busy from 84.1 to 124.1 s | 127.5 s |

**Cause.** [The promises](../../docs/promises.md#what-is-assumed) assume that a large witness, or one on tape, does not rot in the three minutes after its reading. The judge excused any loss within 15 s of any damage, and no other.
Kestrel did not dawdle: each copy went within 3.5 s of its store's return. To read again at each try would cost a recall or a copy for as long as a store refuses.

**Fix.** The judge now has the stand-ins' record of whole readings (`tests/simulation/witnesses.py`).

- A loss is excused only by a witness that was read, while it was good, after the copy became spare, within three minutes and with no report since. The 15 s still hold for a witness that vanishes, and for a small one on disk.
- Each deletion of a listed copy needs such a reading, whether or not anything is lost. So a story no longer has to damage the one witness at the right moment.

The judge knows only when it last saw the copy locked, which may be some steps before it became spare. It asks no reading of a witness on disk for a write that it never saw listed.

**Test.** `tests/simulation/test_witnesses.py`. Seed 58109 passes on the source on which it failed, with the same loss. Seed 8138 was read in its log, and its source was not kept.

| Mutation | Themes | Seeds tried | Noticed |
|---|---|---|---|
| `tape-witness-read`, `listing-on-tape-is-no-reading`, `witness-is-read-after-settling` | moves, damage | 1 each | Yes. The old judge [missed](../simulation.md#what-it-missed) the first and the last |
| `witness-read-since-queued` | moves, damage, and in two sickness | 4 | Yes |
| `settling` | power, moves | 2 | Yes, as before |
| `older-task-dates-a-deletion` | moves, damage, and in five sickness | 7 | No. It needs an older task at the same store. Its own test has that |

**On real servers.** Three cells deleted 600 files at one XRootD, whose witnesses lay at another with `max_inbound` 10. Thirty witnesses had rotted, and all reapers were killed every few seconds.
In a second run those thirty had been read just before they rotted, after an older task was queued. The doomed copies' store got 85 and 117 new paths, which only pulled witnesses make there.
No look found a file without good bytes, each witness was mended, nothing was left over, and `kestrel check` was clean. That was done by hand, and is in no test.
