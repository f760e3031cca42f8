# Orders that an heir got under 0.1 survived the upgrade

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A retired group's erasure, and a leaver's "delete after", took the heir's last copies.

**Cause.** Migration 0008 found a leaver's orders by their person, who had not left, or was not recorded.

**Fix.** If any account has been retired, an order from 0.1 lapses unless its person can act as its owner. The history may have been
trimmed, so it cannot say who the heirs were.

**Cost.** In such a catalogue, administrators' orders from 0.1, and erasures that a "delete after" began then, must be asked for again.

**Test.** `tests/launcher/test_old_orders.py`, `test_an_inherited_delete_after_lapses_and_a_file_that_was_released_late_gets_its_window`. It
failed without the fix. The reproducing script no longer shows the bug.
