# An unfinished multipart write is not aborted if an object has the same key

**Open,** but it is now reported.

**Found by** an independent test of daily operations, by a model.

**How it shows.** A site's own copy into the bucket broke off, and its repeat worked. The first write keeps its parts, which the catalogue does not count, until the object is deleted.

**Cause.** The listing dropped each unfinished write whose key is also an object's.

**Done.** The dump's note counts them, and names one (`test_its_dump_tells_of_all_that_it_leaves_alone`, which failed before).

**Weighed, and not built.** Aborting by the write's id. A store that failed half-way through completing a write may share its parts with the object, which can be a sole replica. An ETag rules that out only for an
object of one PUT, and a repeat of a multipart write is seldom one.

**Test.** `tests/known/field/unfinished-write-beside-replica-never-aborted.py`, which is expected to fail.
