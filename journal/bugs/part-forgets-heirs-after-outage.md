# After its home's outage, a rule that a drain has moved is stuck for the files of other cells

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** crash or hang. **Promises:** P3 of docs/promises.md, HE1, CE1.

**Trigger:** One ordinary fault. A rule for store B has `--grouping NONE`. B is drained with `--move-rules`, and the rule is OK at the heir. Its home is then down for longer than the rule's age at the drain. Later its dataset gets a file in another cell. Default settings.

**Expected:** The new file is copied to the heir.

**Got:** The rule stays STUCK: "The rule asks for 1 of 'B', which has 0 writable stores". The file keeps one copy.

**Runs:** 2 of 2. **Control:** Passed. Without the outage the rules are OK.

**Cause:** `catalogue/parts/rows.py:115`, `_shifted`. Past moments are moved by the clocks' present difference. So in the part `created_at` comes after `stores.heirs_at`, which was converted before the outage, and `Grid.stores_for` denies the heirs.

**Same mistake elsewhere:** By reading: any later change to a rule shifts an existing part too. A part's outage shifts the other way, and gives rules old heirs. `moves` and `chosen_at`, which keep copies apart in a drain, shift likewise.

**A fix to try:** Convert past moments by their time of day, as `cells/copying.py` does.

**Test.** `tests/known/crossings/part-forgets-heirs-after-outage.py`, which is expected to fail.
