# The only copy was deleted at two doors that cached folders

**Found by** an independent test of the fixes to caches and markers, by a model.

**How it showed.** A file was registered at both names of one storage. Removing one rule deleted it, and the other stayed OK. The settling was shorter than the doors' cache.

**Cause.** [Both names stayed on](cached-doors-pass-for-copies.md). And `one_copy` stopped at the first direction: the newer marker did not yet show at the older door, though the older showed at the newer.

**Fix.** Where the paths are equal, `one_copy` asks both ways before it says that they are apart.

**Cost.** Four more requests for each such registration or deletion of an adopted file.

**Test.** `test_a_marker_that_shows_at_only_one_of_two_doors_makes_their_files_one` in `tests/audit/test_overlap.py`.
