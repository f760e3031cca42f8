# Second reading: the tests that numbered calls, previews and claims changed

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| `test_two_jobs_with_the_same_bytes_get_a_path_each_and_both_succeed` keeps cookies | Right, and narrower: without cookies its first claim is now refused on purpose, which the new test beside it asserts. The stock client's own cookies are no longer in it |
| `test_dry_runs.py` takes `seen` out | As strict. It requires `seen` of the dry run, and none of the real answer |
| `support/operating.py` leaves `seen` out | As strict. The field is new, and digests ids that differ between runs |
| `test_api_frame.py` has its route declare `repeats` | As strict. The route is handled as it was, and no assertion changed |
| `test_names_api.py` loses an expected failure | Stricter |
| `test_lists.py` gives its helper a method | As strict |
| The script `proxys-repeat-overrides-undo` finds the file by its bytes | Stricter. It requires that the file was there, and that the undo cancelled something |
| Its harness warms the proxy's connections for rules | As strict. It still requires that an answer was lost |

The reader itself changed `test_thirteen_jobs_register_one_file_and_leave_one_copy`: see [the bug](../bugs/look-meets-anothers-write.md).
