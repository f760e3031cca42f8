# A stand-in took the place of a real store

**Fixed.** The launcher records the URLs at which it runs stand-ins, and a restore moves only those. For a backup of an earlier release, the upgrade takes those at `/data/` on loopback or on the issuer's host, or of the kind `standin`. The rest of this page is as of its time.

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** `kestrel up --grid` with an entry that had no url pointed the real store of that name at an empty stand-in. A
restore into a cluster with a stand-in of that name did the same. The grid file also reset a stand-in's kind.

**Cause.** Names alone were compared.

**Fix.** `up` refuses such a file. A restore moves only a store that has a stand-in's path and kind. A kind is set only for a new
stand-in, or a new dialect.

**Cost.** A real store with the path `/data/` and no kind, or the stand-in's own, still passes for a stand-in in a restore.

**Test.** `tests/launcher/test_operators_slips.py`, `test_no_stand_in_takes_the_place_of_a_real_store`. Seen to fail without the
fix.
