# One store that answered 429 stopped deletions at healthy stores

**Found by** an independent test of stalls, by a model.

**How it showed.** Three of six spare copies were still there after seven minutes, although a third copy was at a healthy store.

**Cause.** The reaper sat out the 429s for two minutes. Its look at the file was then too old for the healthy witness's word, so it began again with the busy one.

**Fix.** While there is another witness, a busy one is waited for for 3 s, or for `transfer.recall_after` if the other is on tape. That store is then passed over for 30 s.

**Cost.** A store that only throttles bears less witness. If it refuses for half a minute, files that have no other disk are recalled.

**Test.** `tests/transfers/test_busy_stores.py`, `test_a_busy_witness_gives_way_to_another`.

**Tried or weighed.** The movers' [marks on stalled links](../stalled-links.md) do not serve: they need a copy to have been tried from that store.
