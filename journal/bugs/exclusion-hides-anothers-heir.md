# One rule's exclusion lets another merge its copy

**Found by** a test of [an earlier fix](rule-goes-to-excluded-heir.md), which bred it. No release had it.

**How it shows.** A file has rules for `B\D`, `B` and `D`, and B is drained to D. The rule for `B`, if it goes file by file, shares the separate copy at D and says OK.

**Cause.** Clauses that match the same stores are judged once, as the first that was met. Since exclusions bear on heirs, two such clauses can have different ones, so D was not checked as an heir.

**How it ended.** Fixed. Clauses count as the same only if they also exclude the same stores.

**Test.** `tests/catalogue/test_excluded_heirs.py`.
