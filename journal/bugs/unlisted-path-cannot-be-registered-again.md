# An adopted copy that was only unlisted cannot be registered again

**Known issue (stuck or slow).** At a store that is not [exclusive](../../docs/adoption.md#exclusive-stores), an adopted copy that was spare or erased keeps its bytes, but its path is refused as "handed to deletion". Have the site move the file, and register the new path.

**Open.** The manual now says so. Nothing is lost: if the file loses its other copies, two dumps bring it back from those bytes.

**Found by** a model that erased a dataset at such a store, and registered the same paths again.

**Cause.** A claim outlives its replica, and then says that a DELETE may yet land on the path. That also holds where the reaper has only unlisted the replica. It has nothing to do with packs.

**Why a fix exists.** If no DELETE was ever sent, the claim protects nothing.

**Weighed.** To drop the claim whenever a replica is unlisted would be wrong for a store that has just lost its mark: an earlier try may have sent a DELETE, which would take the new registration's bytes.
So the replica must note that one was sent. Not built.

**Test.** `test_a_copy_that_was_only_unlisted_can_be_registered_again` in `tests/audit/test_exclusive_stores.py` is expected to fail.
