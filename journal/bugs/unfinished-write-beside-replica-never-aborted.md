# An unfinished multipart write is not aborted if an object has the same key

**Known issue (broken promise).** An unfinished multipart write is not aborted while an object has the same key. The dump's note tells of it.

**Open,** but it is now reported.

**Found by** an independent test of daily operations, by a model.

**How it shows.** A site's own copy into the bucket broke off, and its repeat worked. The first write keeps its parts, which the catalogue does not count, until the object is deleted.

**Cause.** The listing dropped each unfinished write whose key is also an object's.

**Done.** The dump's note counts them, and names one (`test_its_dump_tells_of_all_that_it_leaves_alone`, which failed before).

**Tried.** Aborting by the write's id, at SeaweedFS 4.18. A crash within a completion was imitated by loading the write's metadata again afterwards.

| The object came from | After the abort | After the store's vacuum |
|---|---|---|
| One PUT | Whole | Whole |
| A repeat of the write | Whole | Whole |
| That same write, whose record was left | Whole | **Unreadable** |
| The same, with no abort | Whole | Whole |

The second and third have the same ETag and list the same parts, and a reading after the abort shows no harm. So the abort can destroy a sole replica unseen, and was left out.
SeaweedFS knows this as [issue 11382](https://github.com/seaweedfs/seaweedfs/issues/11382), and has since mended it.

**Not built.** Aborting only beside an object of one PUT, whose ETag has no dash. That would be safe, but a repeat of a multipart write is seldom one.

**Test.** `tests/known/field/unfinished-write-beside-replica-never-aborted.py`, which is expected to fail.
