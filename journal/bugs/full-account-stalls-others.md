# With many cells, one account that reaches its quota makes other accounts' uploads time out and their small rules take up to 30 s, at a light load

**Known issue (stuck or slow).** With many cells, one account that reaches its quota makes other accounts' uploads time out and their small rules take up to 30 s, at a light load.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Run the daily mix. Lower the busiest account's limit to its use plus 60 files, so that it stays near the limit as its rules come and go. Judge only the other accounts' work.
On 25 cells at K = 16, with the machine half idle throughout, their uploads' p99 went from 0.5 s to no answer: 1,862 of 8,580 failed or took over 5 s, and so did 37 of 456 small rules.
On 35 cells and 14 machines, at half the load that they sustained and with 3 MB left, 674 of 19,594 never became available, and rules' p99 went from 2 s to 27 s. The full account itself got one refusal for quota, and otherwise time-outs and 503s. All was normal once the limit was raised.

**Cause.** Near its limit each cell's allowance is a few files, so most charges end in `allowances.cover` (catalogue/db/allowances.py), which locks the payer in cell 0 and then in other cells, up to all.
Those crossings give up a lock after 0.2 s and then go one at a time (`RightOfWay`). Cell 0 logged about 2,500 lock time-outs in one run of this and the next find. Evaluators set aside up to 233 pieces with "It took too long".
`Database._transact` repeats the whole merged batch, so every account in a batch of the API or the evaluator waits with the full one. That last step is inferred from the code.

**Test.** `tests/known/limits/full-account-stalls-others.py`, which `make known` runs.
