# Second reading: the tests that the fixes of erasures, subscriptions and carousels changed

A model that wrote none of them read each against the diff. Two had lost a check, and have it again.

| Test | Verdict |
|---|---|
| `catalogue/endings.py` gives a run-out "delete after" back | As strict. The model follows the new promise, and is compared as before |
| `test_twins.py`, the stand-in test | It had lost the twin that says "delete after", which the code still tests for. **Restored** |
| `test_twins.py`, the upgrade test | As strict. It removes the returned rule, so only the marked one can keep the copy |
| `test_subscriptions.py` expects two rules | As strict: an exact count, also after a second offer |
| `test_scratch.py`, a rule calls the order off | As strict. The file must still be on disk |
| `cells/test_uploads_rule.py` expects the returned rule | As strict: still an exact list |
| `api/access_table.py` | Right: `POST /v1/threats` only reads |
| `test_what_keeps_and_takes.py`, a subscription to existing data | It had come to look at the catalogue after four days, and no longer at the disk after months. **Restored**, beside the new check |
| The expected failure of a carousel's copy became a test in `test_carousels.py` | Stricter: three cases, and the copy on tape must be the one that stays |
| The script of a short rule in scratch space finds files by a wider pattern | Stricter. It now fails its set-up if it finds none |
| The script of a lost cell's carousel subtracts dark files | Looser by those 4,000 bytes, which a restore leaves to the audit. It also demands that no rule is left, and that each later dataset is announced |
