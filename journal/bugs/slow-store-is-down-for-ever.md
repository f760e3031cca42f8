# A dCache that answers every request, in 1.6 s, is called down and well by turns for ever, and no copy to it is ever made

**Known issue (stuck or slow).** A dCache that answers every request, in 1.6 s, is called down and well by turns for ever, and no copy to it is ever made.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** `standin = { dialect = "dcache", delay = "1.6s" }`, and a rule on three files of 5 kB. The door and the pool each take that delay.

**Cause.** `runner/breakers.py`. `_examine` calls a store down after pings of 1 s and 3 s, and `_await_return` takes it back on a ping of 8 s. Nothing remembers that it is merely slow.
So it is well for about 6 s, and down for up to 19 s. When it goes down, `Scheduler._must_stop` stops every copy that has yet to report bytes. None gets that far, since its folder must be made first (that last step is inferred).
While it is down, the store's replicas get no URL if another disk has the file, and uploads there are not checked (from the code).

**Test.** `tests/known/transfers/slow-store-is-down-for-ever.py`, which `make known` runs.
