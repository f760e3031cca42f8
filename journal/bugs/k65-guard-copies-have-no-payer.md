# Guard copies and stops have no payer

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** Guard copies, and copies at a rule's stops, count against no quota. A guard copy that stays is charged to an owner who may have no quota there.

**Cause.** Quota counts locked and held copies, and a guard copy is neither.

**Weighed, and not built.** A charge must either pass a limit, or refuse the guard to an owner with no quota at that store, whose upload then waits out the settling.

**Test.** `tests/known/test_stores_and_copies.py`: `test_a_guard_copy_has_a_payer` is expected to fail. It covers only the unpaid guard copy. `tests/transfers/test_saving.py` demands that it is free, and must change with a fix.
