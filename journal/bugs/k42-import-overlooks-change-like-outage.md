# An import overlooks a change that equals an outage

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A repeated import does not report a lifetime that was changed in Kestrel by just the length of an outage, to the minute.

**Cause.** The import [excuses any such difference](import-takes-an-outage-for-a-change.md), even if the outage came before the lifetime was given.

**Test.** `tests/known/test_restores_and_imports.py`: `test_an_import_reports_a_lifetime_that_was_changed_by_as_much_as_an_earlier_outage` is expected to fail. It passes with a change of another size.
