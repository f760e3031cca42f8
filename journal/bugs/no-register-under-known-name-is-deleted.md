# `rucio upload --no-register` of other bytes under a known name succeeds, and they are deleted

**Open.**

**Found by:** an independent test of uploads and storage, by a model

**How it shows:** A plain upload dies after it has stated its file. A rerun with `--no-register` writes other bytes and exits with 0. Within a minute Kestrel deletes them.
It is the same for a name that is registered at another store.

**Cause:** For a known name, the path is that of an upload of the known file. The verifier finds other bytes there, and fails it. [The fix for unknown names](no-register-upload-succeeds-and-is-deleted.md) does not reach it.

**Why it stays:** No code was tried. The client states nothing about its bytes and makes no call after its write, so Kestrel cannot refuse it. Before the write its calls are those of a `--register-after-upload` to a second store, which must work.
After it, the store shows what a job shows that was killed or garbled on the way. To keep all such bytes would leave a dark, unpaid file for each of those jobs, which [is a bug too](unregistered-bytes-stay-unpaid.md).
Kestrel never confirmed them, and could not list them while the name stands.

**Test:** `test_it_stays_though_a_dead_try_had_stated_other_bytes`, expected to fail.
