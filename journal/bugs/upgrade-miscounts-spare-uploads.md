# An upload that is open during the upgrade from 0.2 leaves a quota counter wrong for good

**Open.** No fix has been tried.

**Found by** an independent test of upgrades, by a model.

**Harm:** wrong answer. `kestrel check` fails from then on, and so hides real breaches.

**Promise:** G2 (an upgrade breaks no promise), G11 (open uploads are finished), Q6 (a failed attempt costs nothing).

**It takes:** a client that dies during an upload to a cache, and an upgrade from 0.2 within `upload.window`.

**Steps:** an upload to a cache is begun and left. The file is uploaded to another store, and gets a rule there.
A second rule copies it to the cache, and ends. The cluster is upgraded, and the first try is later given up.

**Expected:** `kestrel check` passes, as it did under 0.2. With 1 kB used of 3 kB, 2 kB are left.

**Got:** `kestrel check` exits 1 with a breach of the counter `spare`. `GET /v1/quotas` gives `spare: -1000`.
`kestrel quota list` says used 1 kB, held 0 B, limit 3 kB, left 1 kB. A rule for 2 kB was still accepted.

**Cause:** `migrations/0172_spare_uploads.sql` counts a file only if its *available* replica has `keep_until`.
`payers.spare_among` and `check.sql` also count it if an open attempt beside that replica has one.
So the end of the attempt subtracts what the migration never added.

**Repeated:** 3 of 3 runs. The same breach first showed in a random load that was upgraded in flight.
The control, with no first try, passed twice.

**Test.** `tests/known/upgrade/upgrade-miscounts-spare-uploads.py`, which is expected to fail.
