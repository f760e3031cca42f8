# `rucio upload --no-register` of other bytes under a known name succeeded, and they were deleted

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** A plain upload died after it had stated its file. A rerun with `--no-register` wrote other bytes and exited with 0. Within a minute Kestrel deleted them.
It was the same for a name that was registered at another store.

**Cause:** For a known name, the path is that of an upload of the known file. The verifier found other bytes there, and failed it.

**Tried:** Refusing such a path. No refusal before the write can tell the client's options apart: its first 15 requests, through the PUT, are the same, and none states a size or checksum.

**Fix:** The paths of a failed upload by Rucio's client [stay on record as unregistered writes](../writes-are-sources.md).

One that was open at a restore [took another way](restore-makes-no-register-write-a-bad-replica.md).

**Cost:** What a killed or garbled job wrote stays until an audit, or until its account deletes it. Bytes under a name that stands for others cannot be registered.

**Test:** `test_it_stays_though_a_dead_try_had_stated_other_bytes`.
