# A bucket's audit deleted the marker of a store within it

**Found by** an independent test with real storage servers, by a model.

**How it showed.** One S3 store was a folder of another. Two audits of the outer one deleted the inner one's marker, which at S3 is an object.

**Cause.** `.kestrel-` was reserved only at the root.

**Fix.** It is reserved for folders at any depth. A dark file beneath a folder that has any cluster's marker is held, approved or not.

**Cost.** A clean-up lists each folder above its files once.

**Test.** `tests/audit/test_last_look.py`, `test_the_audit_leaves_all_that_lies_in_another_clusters_store`.
