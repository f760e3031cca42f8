# An explanation counted finished copies as queued

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** "9 verified, 51 on their way" stood above "queued or being copied: 60".

**Cause.** A task keeps its files until all are done.

**Fix.** The groups are cut down to what the rule's locks say is unfinished.

**Cost.** With several stores the total is exact, and its split among them is in proportion.

**Test.** `tests/unit/test_time_left.py`, and `test_a_moving_rule_has_a_time_left` in `tests/transfers/test_explaining.py`.
