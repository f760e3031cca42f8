# A lost cell 0 makes the other cells' erasures lapse

**Known issue (stuck or slow).** After a lost cell 0 is restored without `--trust-backup`, the other cells' erasures lapse unless they are final or root's. The data stays, and its owners must ask again. `kestrel events --kind erasure.lapsed` lists them.

**Open.** The restore now says so.

**Found by** a model that read the manual's limits. It was part of [K72](k72-restored-cell-escapes-erasure.md), whose proof does not cover it.

**Cause.** Only cell 0 knew which members were removed, so its restore suspends every account until an administrator has looked at it. An order rests on rights that its giver has had ever since, so it lapses with any suspension.

**Why a fix exists.** A change to an account is acknowledged only once every cell has it. So the survivors know that the giver kept those rights, and the home knows that the order was not undone.

**Weighed.** Leaving the accounts active would let a removed member in as soon as the issuer is trusted again, [with no word on that member](../giving-access-back.md).
A second kind of suspension, which keeps people out and orders in force, would do. But every check of an account's status would have to tell the two apart, and a mistake there erases data, where the bug only keeps it. Not built.

**Test.** `test_an_erasure_in_another_cell_outlasts_the_loss_of_cell_0` in `tests/known/test_restores_and_imports.py` is expected to fail.
