# A copy of a store's folder switched the original store off

**Found by:** a reading of the code, by a model

**How it showed:** In the test. A store's folder was copied, marker and all, into an older store. The original was switched off.

**Cause:** A marker that showed at another store was taken as proof of one storage, and the later store gave way.

**Fix** (`verification/copied_markers.py`): Before that, an empty folder is made beside the original marker. If the other store shows the marker
and not that folder, it holds a copy, and both stay on. The folder stays and serves later surveys, until it is copied too.

**Cost:** An empty folder for each such copy, and a few requests. One store is still switched off if either is a cluster or of no stated kind, since
their "not found" proves nothing, or if the original cannot be written to. Registration and deletion still take a copied marker for one storage,
so adopted files there are refused or kept until it is removed.

**Not built:** A folder inside the marker. XRootD makes a folder's parents, so that could mark a bare mount point.

**Test:** `tests/audit/test_overlap.py`, `test_a_marker_that_was_copied_with_its_data_switches_no_store_off`. It failed without the fix.
`test_a_second_name_is_not_taken_for_a_copy_on_a_doubtful_look` guards the other side.
