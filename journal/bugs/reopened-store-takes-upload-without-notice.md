# A store that the backup had switched off took uploads without a notice

**Found by** an independent test of the fixes to stores, by a model.

**How it showed.** A had `--no-write --no-delete` when the backup was taken. Both the old and the restored cluster switched it on again. The new one confirmed an upload there and left no notice. The old one's audit deleted every copy.

**Cause.** The claim went by the backup's switches, which either cluster can change.

**Fix.** [The claim heeds no switch](../markers.md#the-invariant). A restored cluster also leaves its notices at a store that it adds closed, which it could open later.

**Cost.** A claim makes two empty folders at a store that is closed or switched off. If that refuses, it is asked again every minute.

**Test.** `tests/audit/test_claims_and_switches.py`, for each setting of the switches.

**Tried or weighed.** Renewing every store's marker, and nothing more. A read-only store then bore no witness until its site had renamed the marker.
