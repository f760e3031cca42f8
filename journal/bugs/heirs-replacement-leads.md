# The machine that had taken over could never be replaced

**Found by:** a reading of the code, by a model.

**How it showed:** Long after a take-over, the survivor's machine was lost and replaced. The replacement tried again and again to promote its empty disk.

**Cause:** It heard of the era from the others, found its own name as the heir's, and so began the take-over again.

**Fix:** A node's record says whether it only heard of the era. Only the machine on which the command ran leads.

**Test:** `launcher/test_take_over.py`, `test_the_machine_that_took_over_can_be_replaced_and_another_take_over`.
