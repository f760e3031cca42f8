# Second reading: the tests that changed with exclusive stores

A model that had not written the change read them. No limit, timing, workload or seed was eased.

| Test | Verdict |
|---|---|
| `audit/test_last_look.py`, a fixture that unmarked B and C | Eased. It hid that [links between stand-ins](../bugs/link-between-stand-ins-loses-its-target.md) were no longer sought. The fixture is gone, and the cases pass without it |
| The mirror with the same date | It had lost its two sites. It now has both the sites and the mark |
| The link from another site | The same assertion, and no longer expected to fail. Its B is unmarked, as the mechanism asks |
| The write just before the DELETE | As strict: any DELETE fails it, and the replica must still be unlisted. With the mark the race stays, which is a stated assumption |
| `audit/test_overlap.py`, the twin's switches | As strict. They demand that writing and deleting are off, and now also that reading is on |
| The nested store's expected failure | Its replacement is strict, but only about new stores. The old case still fails, so it is back, as a [limit](../bugs/k30-deeply-nested-store-counts-twice.md) |
| The twin's script, deleted | `test_a_second_name_is_read_and_can_be_drained` covers the drain and the switch. It makes no download, and does not need real processes |
| The S3 and XRootD main jobs mark their store | Needed for their clean-up. Their assertions are the same |
| `outside/stores.py` names two sites | It spares the wait for the search. Its assertions are the same |
| The rig marks its stores | As the launcher does with stand-ins. So only tests that take the mark away meet a real store's default |
| `catalogue/test_set_aside.py`, `transfers/test_plain_http.py`, `audit/test_import.py`, `operations/test_store_settings.py`, `launcher/test_restore_grants_nothing.py` | They only add |
