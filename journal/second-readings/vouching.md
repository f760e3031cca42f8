# Second reading: the tests that vouching replaced

A model that wrote none of them read each against the diff. No limit, timing, workload or seed was eased.

| Earlier test | Verdict |
|---|---|
| `test_a_directory_that_went_back_gives_no_name_out_twice` and `test_no_upload_joins_a_hidden_dataset_before_the_restore` | They deleted a claim under a running server, which no put-back disk does. Their replacement in `tests/cells/test_vouching.py` is stricter: it demands the refusal, the closure, and that the upload joins the first dataset. Its start is simulated, and the next test has a real one |
| `test_a_directory_cell_that_is_put_back_denies_no_name` | Stricter. It passed on a closed cell or a right answer. The new one demands the closure, no 404 from callers that run meanwhile, and one id after the restore |
| `test_a_process_with_no_folder_does_not_answer_from_a_cell_0_that_has_gone_back` | As strict, and it puts a real disk back. It first shows that the same connection succeeds, and matches the reason for the refusal |
| The two tests of `setbacks` in `tests/cells/test_mending.py` | Only the call changed, and the assertions are the same |
