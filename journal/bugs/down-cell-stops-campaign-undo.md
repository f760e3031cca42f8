# While one cell was down, no campaign could be undone in the others

**Fixed.** No release has the bug.

**Found by** a tester, with 750 datasets on three cells.

**How it showed.** `kestrel campaign undo` and `campaign approve` failed with "Cell 2 is not answering", and spared nothing. The healthy cells went on erasing, so a window that ended during the outage could not be used.
And an approval that came after an erasure was final said only "The exception is approved".

**Cause.** Each call began by asking every cell for the campaign or the exception. Nothing looked at what an approval had been too late for.

**Fix.** Both work in each cell that answers, and then fail for the one that does not. A rejection still needs all, since it spares nothing. An approval ends by counting its datasets that are erased, and fails if there are any.

A dataset that has files in the cell that is down cannot change, and its erasure waits for that cell too. It fails its page of 200, whose datasets are then tried one by one.

**Tests.** `tests/cells/test_campaign_in_an_outage.py`, and the late approval in `tests/rucio/test_campaigns.py`. Both fail without the fix.
