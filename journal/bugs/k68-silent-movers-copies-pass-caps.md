# The copies of a silent mover pass a store's caps (K68)

**Known issue (broken promise).** The running copies of a mover that is paused or cut off stop counting against `max_inbound` and `max_outbound`, so a store can get that many more until they end.

**Open.** [A mover that joins](k68-joining-mover-passes-max-outbound.md) was mended.

**Found by** a review of the documented limits, by a model.

**How it shows.** A mover is cut off from the catalogue with its copies running. Another takes its stores and its slots, so a store has both movers' copies until the first ones end. Nothing is lost.

**Cause.** The others cannot tell it from one that has died, and no store says how many copies it is running.

**Weighed, and not built.**
- If its slots stayed taken, each death of a mover would stop its stores for as long as a copy can last.
- If a mover stopped its copies when it lost the catalogue, each outage of the catalogue would throw away all long copies. One that is paused could not do even that.

**The rest of K68** is [the caps of each process](k68-checks-and-recalls-capped-per-process.md), and these, which were neither reproduced nor changed.
- A newcomer that takes a dead mover's stores in its first second or two may not yet see the copies of the others.
- Each mover can pass its share of `transfer.recalls` by one request.
- A link's cap paces the starts of copies. The stores move the bytes, so Kestrel cannot slow one that has begun.

**Test.** `tests/known/test_caps.py` is expected to fail.
