# Searches for files failed in a catalogue that is not in UTF-8

**Found by** reading the doors, by a model, before any release had them.

**How it showed.** An operator's database in LATIN1, which earlier releases took, answered most searches for files with an error. Packing did not have to be on.

**Cause.** The search for packed names ended its range with Unicode's last character, which that encoding lacks.

**Fix.** It ends with a tilde, which sorts after every character of a name.

**Test.** `tests/catalogue/test_search_locales.py`, which also searches packs in an English order.
