# Guard copies and stops have no payer

**Known issue (broken promise).** [Guard copies](../../docs/storage.md#guard-copies), and copies at a rule's stops, count against no quota. A guard copy that stays, or whose file's rule waits, is charged to an owner who may have no quota there.

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** Guard copies, and copies at a rule's stops, count against no quota. A guard copy that stays is charged to an owner who may have no quota there.

**Cause.** Quota counts locked and held copies, and a guard copy is neither.

**Weighed, and not built.** A charge must either pass a limit, or refuse the guard to an owner with no quota at that store, whose upload then waits out the settling.

**Built, and left out.** A guard copy got a `keep_until` for its upload's settling, so that its owner paid for it as for an upload. The test below then passed.
But `test_a_guard_copy_saves_an_upload_costs_its_owner_nothing_and_goes_once_that_has_settled` did not finish. Its owner has quota for one copy, so any such charge passes a limit,
against [the promises](../../docs/promises.md). What is left is an allowance for guard copies and stops, apart from quota.

**Test.** `tests/known/test_stores_and_copies.py`: `test_a_guard_copy_has_a_payer` is expected to fail. It covers only the unpaid guard copy. `tests/transfers/test_saving.py` demands that it is free, and must change with a fix.
