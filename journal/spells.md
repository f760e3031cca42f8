# Pauses that start from nothing

**Status:** replaced by [one rule for all pauses](cheap-transactions.md).

## The problem
Every daemon loop and every batcher pauses between rounds, for 10 to 200 ms, so that the daily mix makes large batches.
A burst on an idle system paid each of those pauses in turn and gained nothing. An expiry passes through the API's
wake-up, the expirer, the evaluator and the announcer. Small rules had become slower than at `first-working`.

## Options
1. **Shorter pauses.** They raise the CPU time of the mix, which is what bounds K. Not tried.
2. **A bucket of tokens**, so that the pause is an average. Rejected on paper: a burst would spend its tokens on the
   first few calls, one each, and then wait whole pauses. It also makes more rounds when calls come about once a pause.
3. **A pause is at most a quarter of the time since the last break** (`runner/spells.py`, kept). Steady traffic has no
   breaks, so it gets the old pauses. A burst is delayed by a share of what it has already lasted.

[count_batches.py](spells/count_batches.py) feeds random calls to both kinds of pause, on a made-up clock. The shortened
ones make at most 5% more batches, at 5 to 10 calls a second with a pause of 0.12 s, and no more from 20 calls a second.

The first version took any 0.2 s without a call for a break. Under overload a slow batch keeps its callers waiting for
longer than that, which would have shortened the pauses just when batches must be large. So finishing a round prolongs
the spell. We found that by reading, not in a run.

## In the mix
`benchmarks.mix --quick -k 15 --duration 20 --without big --without check` ran with whole pauses and with shortened ones,
side by side on 8 cores, once. A copy cost 2.97 and 3.00 ms of CPU, and both met every condition. An earlier try, on a
machine at a load of 100, collapsed on both sides and showed nothing.
