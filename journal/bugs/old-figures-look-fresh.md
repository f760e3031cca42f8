# Old figures were shown as fresh

**Found by:** an independent test of the dashboard in a browser, by a model

**How it showed:** A page in use, a search, a hidden tab and a page behind a hung API stayed undimmed.

**Cause:** Only a failed renewal marked them.

**Fix:** The mark goes by the age of what is shown, whatever kept it from being renewed. Only the first of the four cases has a
test.

**Cost:** A search's results are dimmed after 30 s.

**Test:** `tests/dashboard/test_true_pages.py`, `test_figures_that_are_not_renewed_while_someone_types_are_marked_as_old`, in
Chromium. It failed without the fix. No script reproduces it.
