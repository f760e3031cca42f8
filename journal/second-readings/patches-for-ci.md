# The patches for CI, and the scripts of 0.6's bugs

Read by a model that wrote neither patch.

| Test | Change | As strict? |
|---|---|---|
| `test_deployed_cells.py` | It waits until each machine has recorded cell 1 | Yes. The record is its precondition, and it demands the same refusals |
| `test_cost_of_calls.py` | It counts calls by the package's own path | Yes. It had also counted libraries in a checkout named `kestrel` |
| `test_merging.py` | It fixes the number of cores at 32 | Yes. The expected pauses were those of such a machine |

**Not read by anyone else:** the limits of calls in `test_seeds.py`, `present_line` in `test_last_release.py`, the rule's call in `test_background.py`, the mock in `test_merged_writes.py`, and the README's known issues being left out of the commands that `test_readme.py` runs.

[The patch beside this page](scripts-of-0.6.patch) adapts the testers' scripts. Most of it is needed because paths now end with the file's name: unadapted, they find no copy, and give false verdicts either way.
With it, 51 of the 52 scripts of losses and access are clean, and `l21-token-sums-other-paths` shows. Its `upgrade-closes-api-machines-port` is weaker than the original, since it takes the manual's new order of machines.
