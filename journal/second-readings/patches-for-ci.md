# The patches for CI, and the scripts of 0.6's bugs

Read by a model that wrote neither patch.

| Test | Change | As strict? |
|---|---|---|
| `test_deployed_cells.py` | It waits until each machine has recorded cell 1 | Yes. The record is its precondition, and it demands the same refusals |
| `test_cost_of_calls.py` | It counts calls by the package's own path | Yes. It had also counted libraries in a checkout named `kestrel` |
| `test_merging.py` | It fixes the number of cores at 32 | Yes. The expected pauses were those of such a machine |

Another model read the late changes to tests:

| Test | Verdict |
|---|---|
| `test_seeds.py` | **Looser.** Its limits of calls were raised to about 4% above the new counts |
| `test_last_release.py` | Right: `present_line` goes by the time of day, and nothing waits for it |
| `test_background.py` | Right. It no longer compares the loader with a rule from Kestrel's own client |
| `test_merged_writes.py`, `test_readme.py`, `test_read_scopes.py` | As strict, or rightly changed |
| The thirteen jobs | Stricter on errors. No job now begins during another's registration |
| `tests/outside/faults.py` | Right. The kill comes first, so a short run may lack the pause |

[The patch beside this page](scripts-of-0.6.patch) adapts the testers' scripts. Most of it is needed because paths now end with the file's name: unadapted, they find no copy, and give false verdicts either way.
With it, 51 of the 52 scripts of losses and access are clean, and `l21-token-sums-other-paths` shows. Its `upgrade-closes-api-machines-port` is weaker than the original, since it takes the manual's new order of machines.
