# The target of a link from another site's store is deleted

**Known issue (loss).** If an adopted replica is a link to a file at a store that names another `site`, that file can be deleted as a spare copy, and the data with it.

**Open.** It is what is left of [a fixed bug](link-at-other-store-is-own-witness.md).

**Found by** a reading of [the last look](../last-look.md), and then shown with the reaper's own steps, by a model.

**How it shows.** Two stores name different sites, but see one file system. A file is adopted at A, and a symbolic link to it at B. When A's copy is spare, the link is its witness, and the only bytes go.

**Cause.** Links are not sought between stores that name different sites.

**Tried.** Searching stores of other sites too, in `may_link_into`. This bug's test then passed, and `test_a_mirror_with_the_same_date_at_another_site_is_no_link` failed: a true copy stayed on disk. Every mirrored tree would be undeletable, so it was left out.

An ETag might have told the two apart. But XRootD 5.9.2 answered a HEAD of a file, a link to it and a copy with the same headers, and no ETag.

**Not tried.** Renaming the doomed path, to see whether its witness goes with it. It needs a record by which a crash in between is mended.

**Test.** `test_the_reaper_leaves_the_target_of_a_link_at_a_store_of_another_site` in `tests/audit/test_last_look.py` is expected to fail.
