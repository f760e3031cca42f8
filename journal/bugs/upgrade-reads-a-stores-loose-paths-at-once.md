# After an upgrade, a busy store's loose paths could stop deletion for good

**Found by** a review, by a model, of what the migrations since 0.5 read. No release had it.

**How it showed.** One batch of the fill that spares [unregistered writes](../../docs/rucio.md#unregistered-writes) read all loose paths of a store. It took 1.2 s of CPU for 100,000.
So from about 1.6 million it would pass a transaction's 20 s in every try, and deletion waits for that fill. A store has a loose path for each upload of the last hour, and they stay while deletion is paused.

**Cause.** The fill was cut into pages by `store`, and rows that share a key go into one batch.

**Fix.** It goes through the early paths, and works out each one's loose path. The same pass does what a second fill did. A cell with no early paths no longer pauses deletion.

**Test.** `test_an_upgrade_reads_only_the_loose_paths_of_early_writes_and_finds_those_of_long_names` in `tests/transfers/test_early_sources.py` counts the rows. It was seen to fail without the fix.
