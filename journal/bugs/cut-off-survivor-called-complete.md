# A take-over called a survivor complete although the others had worked on

**Fixed.**

**Found by** a model, from reading, and shown on three nodes.

**How it showed.** The synchronous standby lost touch with the other two. They replaced it, acknowledged the undo of an erasure, and were then lost. `kestrel take-over` called the survivor complete
and kept the erasure, which would have run once deletion resumed. The same happened to a primary, after the others had promoted one of themselves.

**Cause.** A survivor receives the same whether the others stop or are cut off. The command assumed the first unless it was given `--ran-on`.

**Fix.** It assumes the second, and protects the data as a restore does. `--ran-on` is gone. Only an operator's `--stopped-first` can make a survivor complete. See [the options](../take-over.md#whether-anything-is-missing).

The time after which writes may be missing was that of the survivor's last commit. A primary goes on making commits that nobody confirms, so it is now no later than the last contact.

**Test.** `test_a_survivor_that_was_cut_off_first_erases_nothing_that_the_others_spared` in `tests/launcher/test_last_contact.py`.
