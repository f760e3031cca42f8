# `rucio upload --no-register` succeeds, and its bytes are deleted

**Open.**

**Found by:** the clients

**How it showed:** The command exited with 0. Its bytes were over the quota, and went within seconds. Within the quota they go after a day.

**Cause:** Kestrel takes it for a `--register-after-upload` that broke off.

**Fix:** None was found. The client makes the same calls with either option until its write has ended, and with this one it then reports success without asking. So no server can refuse one and serve the other.

**Not taken:** Keeping such bytes. They have no payer, which [was a bug](KS5-unpaid-bytes-at-signed-paths.md), and the audit would delete them as dark files all the same.

**Test:** The tester's script.
