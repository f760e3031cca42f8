# Second reading: the tests that the field's software changed

A model that wrote none of them read each against the diff. No limit, timing, workload or seed was eased.

| Test | Verdict |
|---|---|
| The expected failure of a stranger's copy, now in `test_waiting_copies.py` | Stricter: the stranger's quota is finite, and it demands his bill, his refusal and the bill's end. It runs `keepers.review`, so the owner still pays until the expirer's next round. It no longer runs the reaper, but the bill shows that the copy stays |
| `test_a_rule_that_never_gets_its_copy_passes_no_limit_at_its_sources` | Its two cases of a stranger demanded that the owner pay. The owner's cases are unchanged, and the test above has a stranger's limit. It states his rule only before the other ends; the payers' model has both orders |
| `test_payers_model.py` | As strict. The model names the waiting account by a rule of its own, and each bill is still compared exactly |
| `test_a_rule_option_that_kestrel_lacks_is_refused_by_name` | `notify=P` is now honoured, and `test_panda` checks its events |
| The refused type of identity in `test_administration.py` | As strict, with GSS for X509 |
| `test_import.py` | Stricter: it compares all of the account's identities, and not only the first |
| The old figures in `test_true_pages.py` | As strict, with selected text as the cause. Typing has a test of its own |
| `test_background.py` | GUIDs are random, so it compares whether there is one, as it leaves out ids. The benchmark's rows gained them, which adds to its load |
| `test_streaming.py`, `test_access.py`, `access_table.py`, `test_set_aside.py` | Only added to. The two new public routes are the certificates' sign-in |
