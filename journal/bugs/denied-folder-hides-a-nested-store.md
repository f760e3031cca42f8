# A store beneath a folder that is denied counts as a second place

**Known issue (wrong answer).** If a store lies within another, beneath a folder that Kestrel may not list there, [the search](../../docs/storage.md) ends without finding it. A rule for two copies can then have both on one storage.

**Found by** a model that tried to refute the proof of [k30](k30-deeply-nested-store-counts-twice.md).

**Cause.** The search passes over a folder that is denied, and still counts as ended. By reading, it also passes over folders that are named as Kestrel's own are.

**Weighed, and not built.** Keeping the doubt would hold apart for good any two stores that name no sites, if one has a private folder such as `lost+found`.

**Test.** `tests/audit/test_overlap.py`, `test_a_new_store_beneath_a_folder_that_is_denied_is_no_second_place`, is expected to fail.
