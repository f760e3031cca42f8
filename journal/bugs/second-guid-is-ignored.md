# A second registration with another GUID succeeded, and changed nothing

**Found by** a review of the workflow systems' calls, by a model.

**How it showed.** A file was registered, and then again with another GUID, or with one where it had none. The call succeeded, and no look-up found the file by that GUID.

**Cause.** Only the insert of a new file read the GUID. Rucio does the same.

**Fix.** The transaction that registers gives a GUID that is lacking, and refuses another. An attachment no longer passes over a file that states one which it does not have.

**Cost.** `rucio upload` draws a GUID for each try, so a refusal would end its repeats and its second copies. Its calls are told by their form, and there the first GUID stands, even against `--guid` with one of version 4.
An import reports the difference, as before.

**Test.** `test_a_later_registration_gives_a_guid_that_is_lacking_and_cannot_state_another` and the next in `tests/rucio/test_workflow_systems.py`, seen to fail before.
