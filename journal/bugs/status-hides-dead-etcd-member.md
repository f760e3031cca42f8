# With one etcd member dead for good, the status says "All is well", although the next single failure stops all writes

**Known issue (wrong answer).** With one etcd member dead for good, the status says "All is well", although the next single failure stops all writes.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Make that folder read-only, and kill the member. It fails at each start. For the 75 s that were watched, `kestrel status` says "All is well". Only `kestrel ps` on that machine and its log show it. Then the primary's machine stops: no write succeeds in 45 s, though two servers hold every write.

**Cause.** `decisions/reports/problems.py` judges redundancy by PostgreSQL's connected standbys alone, and has no kind for etcd. `launcher/processes/vitals._measure` does not measure the disk of etcd's log either, so by reading `catalogue_disk_filling` gives no warning before that fills.

**Test.** `tests/known/disks/status-hides-dead-etcd-member.py`, which `make known` runs.
