# Lists were cut without a word, and some figures and commands were wrong

**Found by:** an independent test of the dashboard in a browser, by a model

**How it showed:** Fifty of 61 rules with no note, commands that listed something else, two roundings of a store's fill, and 0%
for an OK rule.

**Cause:** Each was a slip of its own.

**Fix:** A cut list says so and names the command that lists all. Fill is rounded down everywhere, a capacity of 0 is not called
unlimited, causes are not shown under an account's filter, and a search's command is spelt after what it found. Only the search's
command and the 0% have a test.

**Cost:** None.

**Test:** `tests/dashboard/test_true_pages.py`, `test_a_searchs_command_finds_what_the_page_did_and_an_empty_rule_is_complete`, in
Chromium. It failed without the fix. No script reproduces it.
