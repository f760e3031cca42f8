# A catalogue machine stopped itself if an outage met the end of its start

**Found by** the [fault test](../checking-0.6.md), with seed 6230 on one cell.

**How it showed.** All three machines lost power. While the old primary was being rewound, the other standby lost power again, so nothing committed for over 30 s.
The new primary's supervisor then ended with "The catalogue is away or too busy", and stopped its PostgreSQL. The other two could not lead, so the catalogue stayed down. Nothing was lost.

**Cause.** With `backup.to`, the last step of a start waits for the backup's first cut, and asks the catalogue for that. Its error ended the start. Systemd would have started the machine again, but `kestrel up --detach` has nobody to do that.

**Fix.** That step takes an outage as it does a slow backup: it warns, and the machine is ready.

**Test.** `tests/launcher/test_start_without_catalogue.py`, `test_a_start_goes_on_if_the_catalogue_is_away_while_it_waits_for_the_backup`, which failed without the fix.
