# A drain scatters a dataset that no rule keeps

**Found by** an independent test of the manual, by a model.

**How it showed.** After a drain with no `--to`, no store had a held dataset whole.

**Cause.** The drain's rules are on single files, and each file drew its own lots.

**Fix.** Such a file has the luck of its oldest dataset (`Unit.kin`), which is the same in every cell and every pass.

**Cost.** A large dataset goes over one link. Files still go elsewhere while that store is full or sick.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_the_last_copies_of_a_dataset_stay_together`.
