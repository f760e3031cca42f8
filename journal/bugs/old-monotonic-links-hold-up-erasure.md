# A stranger's monotonic container from before the upgrade still holds up an erasure

**Known issue (broken promise).** A collection that a stranger put in a monotonic container under 0.4 or earlier cannot be erased, and its owner pays for it, until an administrator erases the container.

**Open.**

**Found by** the model that [refused new links of this kind](strangers-container-keeps-data-at-owners-cost.md).

**How it shows.** Under 0.4, bob put ada's dataset in his monotonic container. After the upgrade her erasure of it still waits, and she pays. An administrator frees it by erasing the container, which takes no data.

**Cause.** The right is checked when a link is made, or its container becomes monotonic. An erasure waits for every monotonic container.

**Not built.** A link does not say who made it, so a stranger's cannot be told from an administrator's. Ignoring both would let waiting erasures take data that 0.4 promised to keep.

**Test.** `tests/catalogue/test_orders.py`: `test_a_strangers_old_monotonic_container_holds_up_no_erasure` is expected to fail.
