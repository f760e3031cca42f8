# The target of a link from another site's store was deleted

**Fixed.** It was what was left of [another bug](link-at-other-store-is-own-witness.md).

**Found by** a reading of [the last look](../last-look.md), and then shown with the reaper's own steps, by a model.

**How it showed.** Two stores named different sites, but saw one file system. A file was adopted at A, and a symbolic link to it at B. When A's copy was spare, the link was its witness, and the only bytes went.

**Cause.** Links were not sought between stores that named different sites.

**Fix.** They are sought at every store, unless the two name different sites and it is also [marked exclusive](../exclusive-stores.md).

**Cost.** A mirror that kept its dates looks like a link, so its original stays until the mirror's store is marked.

**Tried.** An ETag might have told the two apart. But XRootD 5.9.2 answered a HEAD of a file, a link to it and a copy with the same headers, and no ETag.

**Test.** `tests/audit/test_exclusive_stores.py`, and `test_the_reaper_leaves_the_target_of_a_link_at_a_store_of_another_site` in `tests/audit/test_last_look.py`.
