# The event feed's cursor

**Status:** in use.

**Problem.** A production system waits for `rule.ok`, and must not miss one. Event ids are drawn before the commit, so a
reader that remembers the highest id skips any transaction that commits later with a lower one.

| Option | Verdict |
|---|---|
| A gapless counter, drawn at commit | One hot row, held until the standby has answered, in nearly every transaction. Not built |
| A process that numbers committed events | Writes each event twice, and the feed stops with it. Not built |
| Logical decoding | A slot for each reader holds WAL, and must survive failovers. Not built |
| Order by (transaction id, event id), and stop at the oldest running transaction | Chosen. Writers pay nothing more |

The price is that any open write on the server delays the feed. `tests/operations/test_feed.py` forces that case.

**Failover.** A new primary can reuse transaction ids that never reached it. A page is returned only after a fence, whose
own id is above every id in the page, so no cursor can point beyond what the new primary knows.

**Restore.** The first plan was to refuse only a cursor that lies in the future. That misses the usual case: after a
restore into the same server the ids go on rising, the old cursor looks fine, and the reader never learns that events it
acted on were undone. So a restore starts a new epoch, which is part of the cursor.

**Trimming** removes only a prefix in feed order and records where it ends, in the same statement. An old event behind a
young one waits. That makes "has this cursor missed something?" one comparison. It ran at 410,000 events a second in
memory, against the 10,000 that the target needs, so partitions were not tried. A catalogue whose events no longer fit
in memory could reopen that: vacuum must then read the index on `did`.
