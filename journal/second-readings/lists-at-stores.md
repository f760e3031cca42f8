# Second reading: the tests that lists, fewer rounds and the new sizes changed

A model that wrote none of them read each against the diff. No limit, timing, workload or seed was eased. Four had lost the usual path, and have it again. The same model wrote those four repairs, and changed the last row's test.

| Test | Verdict |
|---|---|
| The counts of requests in `test_witnesses`, `test_saving`, `test_lone_witness` and `test_trust` | As strict. They count listed requests too, with the same assertions |
| `two_doors` in `test_looks` | Weaker, since it switched lists off. Its doors are now connections, and both tests run with lists and without |
| `test_nor_if_one_name_lacks_its_mount_for_a_few_questions` | Weaker in the same way. It now runs both ways |
| `test_no_store_is_asked_for_a_guard_copy_that_a_dead_mover_began` | Weaker in the same way. It now sees every HEAD, listed or not |
| `test_a_copy_that_can_never_be_checked_is_made_again` | It stood in for the list's outcome. The list's request now goes unanswered |
| `before_first_check` in `test_unchecked_copies` | As strict. It acts before the first check, which is now the list's |
| `test_a_silent_store_costs_one_short_lived_token_however_seldom_they_come` | Stricter: rounds must go on with no lingering |
| `test_fitting` | The numbers follow the manual's new table. The started cluster is checked for its registrar, which also only sizing gives it |
| `test_install`, `test_set_aside`, `test_http`, `test_waves` | Additions and renames |
| `test_a_store_that_refuses_is_soon_asked_only_once_for_each_file` | Now two tests. A refused DELETE is sent once and quoted, and a failed check keeps the earlier assertion |
