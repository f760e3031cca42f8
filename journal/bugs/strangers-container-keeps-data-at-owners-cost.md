# Any account can hold up another's erasure for ever with a monotonic container, and the owner pays

**Found by** an independent test of the manual, by a model.

**How it showed.** omar, who had no quota, put mei's dataset in a monotonic container. When she erased it, the erasure waited for that container, and its files stayed held against her quota for good.

**Cause.** Only a dataset could be billed for a file that its owner had let go.

**Fix.** While a dataset's erasure waits, its monotonic containers take its place in deciding who pays. Triggers queue its files when the erasure starts or stops waiting, when it joins or leaves a container, and when one becomes monotonic. Migration 1484 queues those that wait already.

**Cost.** Each link that is made or removed looks up its member's erasure. The data still stays, as a monotonic container promises.

**Not chosen.** Letting the erasure go on would break that promise, and refusing the attachment would stop sound uses, such as a record of a job's inputs.

**Test.** `tests/cells/test_keeping_containers.py`.
