# A subscription for every store gives a copy fewer after a drain

**Found by** reading, in an independent test of heirs.

**How it shows.** A subscription has `"*"` copies of `B|C`, and B is drained to D with `--move-rules`. Its old rules keep two copies, at C and D. New datasets get one, and nothing says so.

**Cause.** The copies were counted among the matching stores that stay.

**How it ended.** Fixed. A store that got heirs after the subscription was worded still counts. The count is capped by the stores and heirs that can be written, since a rule for more would be refused and give no copy at all.

**Test.** `tests/catalogue/test_subscriptions_and_heirs.py`.
