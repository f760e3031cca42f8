# `campaign keep` called a doomed file unaffected

**Found by** a model that tested campaigns before any release had them.

**How it showed.** For a file of a dataset in a campaign, or a container of it, the answer was "No campaign is to erase" it.

**Cause.** Campaigns order only datasets, and only the DID's own orders were looked at.

**Fix.** An exception for anything but a dataset is refused, with the command that lists the datasets to ask for.

**Cost.** One more read for each request.

**Test.** `tests/rucio/test_campaigns.py`, `test_an_exception_for_a_file_is_refused_and_not_called_needless`.
