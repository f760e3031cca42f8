# One `add_replicas` with a wrong figure deleted what `--no-register` wrote

**Known issue (loss).** `add_replicas` with a wrong size or checksum deletes what `--no-register` wrote, if Kestrel cannot [compare them first](../../docs/rucio.md), as at a store that is down.

**Partly fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** `rucio upload --no-register` succeeded. A registration with a wrong size, adler32 or MD5 was refused, and the bytes were gone within seconds. The corrected call got ReplicaNotFound.

**Cause:** The registration took the path and opened an upload before anything was compared. That upload failed its check, and was deleted like any other.

**Fix:** For a new name, the API first compares the early paths with the figures. If the store shows bytes, and none that could be right, the call is refused like any other: they stay for a day, and it can be repeated. The look only reads, and confirms nothing.

**Open:** The upload is opened as before if the look cannot tell: the store is down or takes over 20 s, the name exists, or only the checksum is wrong at S3, which serves nothing before sealing. At tape the look has no MD5.

**Cost:** Each such registration makes one more query, and two more looks at its store. A file up to `verify.read_directly` is read twice. A write that was really garbled stays for a day, takes room as an earlier try, and makes no event. A larger file is refused on its store's checksum, unread.

**Not taken:** Giving the path back after the failed check. It holds the failed file's id, and [an id must never serve two files](failed-try-elsewhere-forfeits-early-write.md).

**Test:** `test_it_can_be_registered_after_a_call_with_a_wrong_figure`. Its five cases failed without the fix. `tests/known/early/wrong-figure-deletes-early-write.py` shows what is open.
