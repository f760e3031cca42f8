# Second reading: take-over, etcd's log and holes

A model that had not written the change read each test that was replaced, deleted or changed.

| Test | Verdict |
|---|---|
| `--one-disk` in the earlier take-over tests, `test_last_contact.py` and `tests/outside` | As strict. They keep the behaviour that they tested, under its new name |
| The fault test's lost site picks `--one-disk` by its seed | No limit or seed changed. But CI's seed always picks it, so the default is under load only with other seeds |
| Two expected failures of K8, now `test_at_no_step_of_a_take_over_...` | Stricter: it also restarts the survivor. The busy checkpointer is kept. With `--one-disk` that race remains, as the manual says |
| `test_commits_wait_for_the_first_replacement_...` | As strict. Its check only moved into a helper |
| K7's expected failure, now `test_no_snapshot_of_the_nodes_disk_takes_a_vote_back` | Eased: the same window lay on the other disk, with no test. It has [an expected failure](../bugs/folder-goes-back-while-count-stands.md) again |
| `test_a_member_does_nothing_that_a_snapshot_could_lack_...`, deleted | Eased: the member now runs on while a count fails. That is part of the same open bug |
| `test_a_node_with_an_empty_disk_is_filled_again` wiped the log too | Eased, and it hid [a loss](../bugs/old-folder-votes-with-empty-disk.md). Restored |
| `test_a_disk_does_not_vote_with_a_new_folder_...`, renamed | Eased twice. It let a log vote with an empty disk, and dropped a count that began anew. Both are back, the second in `test_etcd_member.py` |
| `test_an_old_disk_does_not_vote_with_a_node_that_was_away_since` | The disk's two refusals are both safe, and the server must still be down. The folder's case took both too, and now takes only its own |
| `test_a_snapshot_from_while_supervisor_...`, KL6's expected failure, and the other tests of the count | As strict, for the log's new place. One wait went from 2 s to 1.2 s, which still spans two counts |
| `test_a_member_starts_only_once_its_count_is_written` | As strict. The member ends where it waited, and still never runs |
| `test_full_disk.py` links the log onto the small disk | The same workload as before. No test fills only the node's disk, or only the folder's |
| Both tests of three disks go by a take-over | As strict for the decided way, and they now check the data too. The earlier way is gone, as the upgrade's page says |
| The hole's script, now `test_holes.py` | Stricter in what it checks: indexes, sequences, and who may lead. It plants the hole, where the script had 0.4 make one by chance |
