# Beside a bare server, failed copies kept their room for a day

**Found by** an independent test of the fixes to uploads and markers, by a model.

**How it showed.** After 20 s of a source's outage, a rule stayed stuck at a cluster that was a third full, also once the mount was back. [An earlier fix](deletion-believed-beside-bare-server.md) had bred this.

**Cause.** That fix took a `keep_until` to mean that a copy had been listed and missed once. Every failed copy has one too.

**Fix.** A miss beside a bare server no longer counts as the first, so the copy stays known by its `verified_at`, and nothing else is held.

**Cost.** None.

**Test.** `test_a_deletion_that_finds_nothing_is_not_done_while_a_server_has_lost_its_mount` in `tests/transfers/test_loose_paths.py`.
