# A detachment handed a file to another dataset's erasure, and said nothing

**Found by** a model that tested 0.6.

**How it showed.** The help promised that files keep a copy. The answer was "Detached 1", and the file went with its other dataset.

**Cause.** Neither `attach` nor `detach` asked for a forecast.

**Fix.** Both commands ask `POST /v1/threats` and print the answer. Rucio's routes have no body to say it in.

**Cost.** One more call for each 1,000 names.

**Test.** `tests/api/test_what_is_told.py`, `test_each_command_names_the_order_that_will_take_a_file`.
