# A busy dataset took no uploads while many processes tried to give it parts

**Found by:** [the mix on separate machines](../nine-hundred-million.md). No release had it.

**How it showed:** A cell logged 100 lock timeouts a second for the whole 15 s in which the dataset was open, and its uploads failed.

**Cause:** Every process that missed a part queued for the dataset's gate, and then sent the dataset to all its parts. Each waits for only 200 ms. We infer that the first in line was always about to give up, and so let in the readers behind it.

**Fix:** Spreaders first queue patiently at a gate of their own, where all but one find their part made. Only the new part is sent. If a spreader gives up, [only one of those that waited for it takes over](../sixteen-cells.md#what-limits-uploads).

**Test:** `cells/test_loads.py`, `test_processes_that_miss_parts_come_to_the_gate_singly_and_send_each_once` and `test_only_one_process_takes_over_from_a_spreader_that_gives_up`.
