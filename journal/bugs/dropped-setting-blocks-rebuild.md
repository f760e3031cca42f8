# After the upgrade, a dropped setting keeps a cluster with a lost catalogue from starting

**Open.** No fix has been tried.

**Found by** an independent test of upgrades, by a model.

**Harm:** broken promise. The documented way back from a lost catalogue fails, long after the upgrade.

**Promise:** G1 and G11: the last release's folders open whole, and `deletion.earlier_reading` is dropped by itself.
local-cluster.md: if the disk is lost, remove `catalogue.id`, start, and restore a backup.

**It takes:** a 0.3 cluster that was once started with `--set deletion.earlier_reading=...`, the upgrade,
and the loss of the catalogue's disk or database.

**Expected:** `kestrel up` founds an empty catalogue, and `kestrel restore` fills it.

**Got:** `kestrel up` fails each time: "There is no setting 'deletion.earlier_reading'". A clean `--grid` does not help.
No grid or cluster file has the setting, and the error does not say where it is. A restore needs a running cluster.
The operator must find it in `plan.json` and edit that by hand, or give up the folder.

**Cause:** `local.revise` keeps every `--set` in `plan.founding.contents` for good. Migration 0531 drops the setting
only from the catalogue. `founding.fill` applies the old founding contents when it founds a catalogue again.
The founding grid is kept there too, so its `[settings]` should fail alike. That was not run.

**Repeated:** 2 of 2 runs. The control, without the setting, passed.

**Test.** `tests/known/upgrade/dropped-setting-blocks-rebuild.py`, which is expected to fail.
