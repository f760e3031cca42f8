# `lost-DATE.csv` omitted new members, administrators, lifetimes, and a rule's payer, pause and source

**Fixed.**

**Found by** an independent test of restores, by a model. Six changes were taken back, and the list was empty.

**Cause.** What was compared was a list made by hand, which had not grown with the schema.

**Fix.** `schema/fates.toml` declares [the fate of every table](../what-a-restore-keeps.md), and the comparison takes its columns from there. Members, also the one for whom a group made an account, retirements, drains, orders to erase, finished erasures, write-offs and reopenings are listed too. So are the metadata, closing and children of newer names, which `kestrel recover` does not bring back.

**Cost.** The comparison makes one more pass over the names, while the cluster works.

**Test.** `test_every_column_that_is_declared_as_listed_is` and the next in `tests/launcher/test_restore_grants_nothing.py`, which fails without the fix. `tests/catalogue/test_fates.py` walks the schema.
