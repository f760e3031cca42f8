# Second reading: the tests that packs changed, and three late fixes

A model that wrote none of them read each against the diff. No limit, timing or seed was eased.

| Test | Verdict |
|---|---|
| `test_media_model.py` reads `all_states` | As strict. The view is the table while nothing is packed |
| `editable.sql` loosens a file first | As strict. It changes nothing for a loose file |
| `test_set_aside.py` lists the packer | Right: a batch changes no answer. One that always fails ends each pass there, so later files would stay loose |
| `test_set_aside.py` waits for the listed loops | As strict. The limit of 10 s and both assertions are as they were |
| `test_searches_find_the_same` gives keys in the names' order | As strict, and its data no longer depends on a plan |
| Three mutations follow their functions to later migrations | The same mutation and the same test, now of the code that runs |
| The simulation packs eagerly | Harder, since files are both loose and packed. But every seed tells another story, and none runs with the default, `never` |
| `test_reported_witness.py`, for the expected failure | Stricter. It waits for the reaper's verdict and not for 8 s, and a sound witness must let the copy go in the end |
| `test_a_new_primary_that_has_never_fed_a_standby_is_replaced` gains `late` | Stricter. The earlier case is unchanged |

## What the two fixes leave

Both were read, and not run.

- **A reported witness.** Only a report voids a reading. A probe that Kestrel asked for itself and has not yet run does not, which is within the three minutes of [the promises](../../docs/promises.md).
- **A stranded standby.** One that cannot reach the other counts that as "no handover", and is cloned after 30 looks. If the other returns in the second of the last look, the old race is open. To wait on would leave a primary without a standby while one machine is down.

## The second round

Another model read these, likewise.

| Test | Verdict |
|---|---|
| The fault test's checker takes a part's suffix off before it reads a path | As strict as with the old paths, where the name came first anyway. In the record of seed 5504 it changes 43 of 3,544 paths, all parts that a user sent to S3. With those parts' checksums spoilt, six more promises are breached. A new case in `test_checker.py` has a good and a bad part under both forms of path |
| `test_each_kind_of_damage_is_found` is marked `loose` | The same without `--packed`. Damage to packs has a test of its own |
| `test_schema.py` guards `claimed_paths` | Stricter. The two files that may pass are the doors themselves |
| `test_packs.py` erases 60 files in a step, and not 10 | As strict. It has two more doors, and its searches now meet erased files |
| `test_packed_metadata.py`, `support/packing.py` | Stricter: more values, and clues are packed too |
| `audit/test_commands.py` picks files by `name_first` | The same files as under the old paths |

The reader changed one itself. `test_a_stuck_rule_keeps_a_tape_copy_for_each_of_its_clauses` stopped the daemons as soon as its rule was OK, and then waited for all tasks with only the reaper running.
The verifier ends its task in the next transaction, which `--packed` delays, so that task was left for good. The test now lets it end first. No assertion changed.
