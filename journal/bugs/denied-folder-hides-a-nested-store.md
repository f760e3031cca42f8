# A store beneath a folder that is denied counted as a second place

**Fixed.** If a store lay within another, beneath a folder that Kestrel may not list there, [the search](../../docs/storage.md#markers) ended without finding it. A rule for two copies could then have both on one storage.

**Found by** a model that tried to refute the proof of [k30](k30-deeply-nested-store-counts-twice.md).

**Cause.** The search passed over a folder that was denied, and still counted as ended. It also passed over a site's folder that was named as Kestrel's are, such as `data/2024` where `data` is a scope.

**Fix.** A walk that is to end a doubt passes over neither. A denied folder is asked for again each minute, and named in the verifier's log.
Only `lost+found` is excused, since every ext4 mount has one that only root can enter.

**Cost.** Two stores that may be at one site, are not exclusive, and have a private folder stay one place until the operator says otherwise. Their search also lists Kestrel's own folders once, at 100,000 entries a minute.

**Test.** `tests/audit/test_overlap.py`: `test_a_new_store_beneath_a_folder_that_is_denied_is_no_second_place`, which was an expected failure, and the two after it.
