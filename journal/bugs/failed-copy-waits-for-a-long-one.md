# A copy that has failed, or was turned away, is not tried again until the longest copy of its task has ended

**Known issue (broken promise).** A copy that has failed, or was turned away, is not tried again until the longest copy of its task has ended.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** One file takes 300 s, and 99 take 3 s each. The source answers 429 for 5 s, just after the first copies have begun.

**Cause.** `decisions/scheduling/flows.py`, `Backlog.finish`. A file that is put off goes into `task.left`, and the task of up to 100 files is settled, and queued again, only when `unfinished` is 0.
With the model's sizes, the largest of 100 files takes about 20 times as long as the median. Its link stands idle meanwhile, and `rule explain` shows no error.
By the code, the same wait meets a file whose source went down, one that is to "come by way of" another store, a repair, and the copy that is to save an upload. Only the 429 was run.

**Test.** `tests/known/transfers/failed-copy-waits-for-a-long-one.py`, which `make known` runs.
