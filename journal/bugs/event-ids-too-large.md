# From cell 2 on, event ids did not fit a JavaScript number

**Fixed.** No release has it.

**Found by** the writers of the cells.

**How it showed.** They were over 2^53, so a reader in JavaScript would take two events for one.

**Cause.** The cell stood above bit 52, since a restore takes the ids up to the time in microseconds.

**Fix.** Cell 0 keeps its 52 bits, and each other cell has 47 above them, so all fit up to cell 32. A restore takes their ids up to one batch for each millisecond since 2025.
Ids as text would fit any number of cells, but would break readers that expect a number.

Ids of files, uploads and rules leave as text, or only as page cursors, which fit up to cell 31.

**Test.** `tests/cells/test_views.py`: `test_event_ids_fit_a_javascript_number_even_after_a_restore`.
