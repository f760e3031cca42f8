# After a power loss of both holders, a primary with a full disk kept the standby waiting

**Found by** a model that read the code, as a lead.

**How it showed.** The catalogue was down until room was made on the primary's disk.

**Cause.** The primary answered that it was ahead, so the standby let it lead first, and it could not start. The standby cannot tell WAL
that it never confirmed from WAL that its own disk has lost.

**Fix.** It need not tell. The primary's watchdog reads the WAL that the standby lacks from its disk, which takes no room, and lends it
through etcd (`ha/lending.py`). The standby writes it into its own `pg_wal`, is then behind nobody, and leads.

**Cost.** Half a MiB a second. The difference is the standby's lag at the power loss, or what its disk lost. A standby whose disk has gone
back to an earlier timeline, or further than the primary keeps WAL, still waits.

**Test.** `tests/launcher/test_full_disk.py`, `test_the_standby_leads_with_all_writes_after_a_power_loss_although_the_primarys_disk_is_full`.
Seen to fail without the fix.

**Not taken.** If a full disk answered "of no use", a standby that had stepped back would lead, and the only disk with those writes would be
rewound. A spare file to delete gives its room to whatever filled the disk.
