# `rucio download` fetches no file that `kestrel upload` took from a subfolder or gave a `--prefix run7/`

**Open.**

**Found by** an independent test of the clients, by a model.

**Harm:** broken promise. The command exits with 0 (N26), and nothing is saved.

**Promise:** C10: rucio.md lists downloads of files, datasets and containers with no such exception.

**Trigger:** Plain use: the guide's own run7/day1/a.root, and then `rucio download demo:run7`. production.md advises a prefix with slashes for every job.

**Got:** "None of the requested files have been downloaded." Only -v shows why: No such file or directory, for NAME.part. `--no-subdir` does not help.

**Cause:** The stock client makes no folders for the slashes in a name, and client/naming.py:125 makes such names by default. The bug is in the stock client.

**Weighed, by the client's source:** It takes the local path from the metalink's `identity` alone, and makes only the folder of the dataset or scope that was asked for. So a server can help only by a false name without slashes.
That would rename the files of those for whom it works today, since they have made the folders or use `gfal`, which makes them. The manual now gives the way round.

**Repeated:** twice at 198365fd. The control (no subfolder) passed.

**Test.** `tests/known/commands/stock-client-cannot-download-subfolders.py`, which is expected to fail.
