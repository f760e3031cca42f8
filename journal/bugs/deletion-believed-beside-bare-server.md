# Deletions were recorded as done beside a server that was known to lack its mount

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** After `verify.patience` the rows of that server's spare copies went. When the mount returned, their bytes were dark.

**Cause.** Only looks at a replica heeded the record of bare servers. The reaper and the sweep of loose paths did not.

**Fix.** While a server lacks its marker, a deletion that finds nothing of a copy that was listed is tried again after another `verify.patience`, and no loose path's watch ends.

**Cost.** Such rows take room for up to a `verify.patience` after the mount's return.

**Test.** The two tests with `lost_its_mount` in `tests/transfers/test_loose_paths.py`.

**Tried, or left.** A write that never passed a check is forgotten as before, and its path is watched. Holding its row too [filled the store's books with failed tries](failed-tries-fill-cluster.md).
So is a listed copy whose first miss came before the server was known to be bare; the watch then deletes its bytes.
