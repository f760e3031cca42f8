# Standbys, certificates and tokens for reading

A model that had not written them read the tests that 718c482f, 47c94d59, b8cadf90 and 1af0e95e changed.

| Test | Change | As strict? |
|---|---|---|
| Three in `test_callers.py` | They kill the primary where they paused it | Yes, for the new promise, and a new test holds that a paused one gets no stand-in. Look-ups through a pause are given up |
| `tests/outside --ha` | None, but a paused primary no longer led to a standby's answer, which the run demands | Restored: it kills and pauses the primary in turn. A run of 45 s had 31 answers of a standby, and the planted `no_replay` is caught |
| `test_certificates.py`, the revocation list | It also demands that the token ends, and that another's does not | Stricter |
| `test_no_subject_can_be_spelt_as_another` | Now a property in `test_subjects.py` | Yes |
| `test_doors.py`, its mutation, and an assertion of `test_streaming.py` | Deleted with the trial of doors | Yes. The assertion that no token goes into `root://` stays |
| `test_analysts.py`, uproot over `root://` | It needs `without_tls`, and first demands `roots://` | Stricter |
| `test_read_scopes.py` | It demands that no folder is named | Stricter. But nothing read a large dataset by tokens any more, which `test_read_tokens.py` now does |
| The script of L16 | It has a constant that was deleted from the product, with the same value | Yes |
