# A restore asked a deposed primary who had access, and lifted a suspension

**Found by** an independent check of clients' requests against every promise, by a model.

**How it showed.** The primary's Patroni was paused, and its server outlived the failover. An account was suspended, and a restore let it in again, with no warning.

**Cause.** Each connection of a restore chose its server anew, and took the first that called itself primary. So the reading of the live catalogue could be on one server, and the swap on another.

**Fix.** A restore chooses one server, after [hearing them all](backup-dumps-deposed-primary.md), and does everything there (`launcher/database/one_primary.py`). The swap's commit then proves that what it read was current.

**Cost.** A failover always ends a restore, which must be run again.

**Test.** `test_no_part_of_a_restore_turns_to_a_deposed_primary` in `tests/launcher/test_one_primary.py`.
