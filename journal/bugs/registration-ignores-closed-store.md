# A registration dropped `ignore_availability=False`

**Found by** a model that tested 0.6.

**How it showed.** `add_replicas` and `add_files` registered files at a store that was closed for writing.

**Cause.** Nothing read the field.

**Fix.** Both refuse such a store before anything is registered.

**Cost.** None.

**Test.** `tests/rucio/test_registering_alike.py`.
