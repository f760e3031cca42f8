# With several cells, a link carries a multiple of its `--rate`, also on average

**Fixed.**

**Found by:** an independent test of placement, by a model

**How it showed:** Three cells in turn began files that each took 40 s of a cap. The link carried 2.2 times the cap.

**Cause:** A mover gave its share back 12 s after its last copy began, while still in debt. The debt was also fixed in seconds, at the share of its first moment.

**Fix:** A mover keeps its debt in bytes, pays it at the share that it has at each moment, and asks for a share until it has paid.

**Cost:** A transaction that is repeated pays twice. A mover that restarts forgets its debt, as before: one file, or a second of the cap.

**Test:** `tests/cells/test_link_caps.py`, with simulated time and shares. It fails if each mover pays at the whole rate, as they did.
