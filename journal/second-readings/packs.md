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
