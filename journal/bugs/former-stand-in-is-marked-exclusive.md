# Real storage was marked exclusive because it had once been a stand-in

**Fixed.** It was bred by [the mark](../exclusive-stores.md), and was in no release.

**Found by** a model, in an upgrade from 0.5 with a real XRootD server.

**How it showed.** A trial's stand-in was given the URL of a real server, and kept its kind. The next `kestrel up` marked it as exclusive and did not name it. So the site's files there could be deleted without the operator's word.

**Cause.** The launcher took every store of the kind `standin` for one of its own.

**Fix.** It marks only the URLs at which it runs stand-ins.

**Cost.** The upgrade of a deployment does not mark stand-ins on other machines than the catalogue's. It names them, with the command.

**Test.** `test_a_stand_in_that_was_pointed_at_real_storage_is_not_marked_at_the_next_start` in `tests/audit/test_exclusive_stores.py`.
