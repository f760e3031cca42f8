# With many cells, one store that reaches its capacity makes uploads and small rules at other stores time out, at a light load

**Known issue (stuck or slow).** With many cells, one store that reaches its capacity makes uploads and small rules at other stores time out, at a light load.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Run the daily mix. Set the second-busiest store's capacity to its use plus 60 files, so that it stays nearly full as copies come and go. Judge only work that neither reads nor writes there.
On 25 cells at K = 16, with the machine over a third idle, those uploads' p99 went from 0.7 s to no answer: 783 of 8,586 failed or took over 5 s, and so did 25 of 456 small rules.
On 35 cells and 14 machines, at half the load that they sustained and with 3 MB left, 735 of 14,601 never became available, and 20 of 730 small rules were never OK. The connections to the catalogue rose from 5,200 to 8,600. All was normal once the capacity was raised.

**Cause.** For each batch that touches the store, `space.free_for` (catalogue/copies/space.py) reads every other cell while it holds `Gate.SPACE`. `allowances.cover` then borrows in a crossing that locks the payer in cell 0 and other cells.
The API's and the movers' batches mix all stores, so the others' files wait for that, and are repeated with it. Cell 0's log shows movers' and API processes' lock time-outs. That they share batches is inferred from the code.

**Test.** `tests/known/limits/full-store-stalls-others.py`, which `make known` runs.
