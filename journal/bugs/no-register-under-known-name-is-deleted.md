# `rucio upload --no-register` of other bytes under a known name succeeds, and they are deleted

**Known issue (loss).** If a name is registered, or an upload of it is open, `rucio upload --no-register` of other bytes under it exits with 0, and Kestrel deletes them.

**Open.**

**Found by:** an independent test of uploads and storage, by a model

**How it shows:** A plain upload dies after it has stated its file. A rerun with `--no-register` writes other bytes and exits with 0. Within a minute Kestrel deletes them.
It is the same for a name that is registered at another store.

**Cause:** For a known name, the path is that of an upload of the known file. The verifier finds other bytes there, and fails it. [The fix for unknown names](no-register-upload-succeeds-and-is-deleted.md) does not reach it.

**Tried:** Refusing a path for a known name, unless `add_replicas` has opened an upload at that store or the file is there. With Rucio's client 41.5.1:

| Upload | With the refusal |
|---|---|
| `--no-register` of other bytes, under a name that is registered at another store | Fails before any write, as it should |
| `--register-after-upload` of the right bytes to a second store | Fails too, and must work |
| `--no-register` of other bytes after a plain try that died | Still succeeds: it takes the upload that the dead try opened |

So it was left out.

**Why it stays:** No refusal before the write can tell the two options apart. Their requests were recorded, for both kinds of known name: the first 15, through the PUT and the trace, have the same methods, routes and header names.
None states a size or checksum to Kestrel before the PUT. `--no-register` then makes no further call, and the client ignores the answer to its trace.
After the write, the store shows what a job shows that was killed or garbled on the way. To keep all such bytes would leave a dark, unpaid file for each of those jobs, which [is a bug too](unregistered-bytes-stay-unpaid.md).
Kestrel never confirmed them, and could not list them while the name stands.

**Test:** `test_it_stays_though_a_dead_try_had_stated_other_bytes`, expected to fail.
