# A mover that joined took a source past its `max_outbound` (K68)

**Found by** a review of the documented limits, by a model.

**How it showed.** With one cell and a cap of 8, a mover had 7 long copies from a source. A second joined, and began 2 more.

**Cause.** A mover may use its standing share without asking. When another joins, the shares shrink, but the copies that began under the old ones go on.
They were recorded as loans, which only stopped further loans.

**Fix.** Each mover's roll call says what the others have borrowed at each source. What that exceeds the pool by comes out of its own standing share. Otherwise nothing changes, since loans are granted only from the pool.
Stores are handed to a newcomer no sooner than 2 s after their holder has counted it, and a holder records its copies each second.

**Weighed.** One cell's movers could use the shares of several cells, which have no such gap. That would put a question to the catalogue before each store's first copy, and was not built.

**Cost.** The roll call sums the table of loans. A newcomer may wait for long copies to end, as a lone mover does.

**Left open.** [The copies of a silent mover](k68-silent-movers-copies-pass-caps.md), and the other gaps on that page.

**Test.** `test_a_mover_that_joins_leaves_the_slots_that_another_still_uses` in `tests/transfers/test_scheduling.py`.
