# With several cells, refused uploads grew the directory without bound (K25)

**Found by** an independent test of the known bugs, by a model.

**How it showed.** An account with a quota of 10 MB asked to upload 50,000 files of 1 GB. All were refused, and each left a row in cell 0 for good.

**Cause.** Every name in the caller's own scopes was claimed before a cell judged the call.

**Fix.** An account claims names in advance only on credit: 1,000 in each API process, and two more for each upload that its quota pays for. Beyond that the names are only located, and each cell claims those that it accepts, in its transaction. That covers every reason for a refusal.

**Cost.** Without credit an upload asks the directory twice, once while its transaction is open. A refused dataset still leaves a row, as an empty one would, which no quota bounds either.

**Test.** `tests/cells/test_names_api.py`, `test_refused_uploads_leave_a_bounded_number_of_claims`. It failed without the fix.

**Tried or weighed.** Taking claims back risks one name in two cells. Checking the quota before each claim would read every cell for each call, and miss the other refusals. Always claiming in the transaction would make two uploads of one name meet there, and break up their batches.
