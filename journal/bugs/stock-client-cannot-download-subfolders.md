# `rucio download` fetches no file that `kestrel upload` took from a subfolder or gave a `--prefix run7/`

**Open.** No fix has been tried.

**Found by** an independent test of the clients, by a model.

**Harm:** broken promise. The command exits with 0 (N26), and nothing is saved.

**Promise:** C10: rucio.md lists downloads of files, datasets and containers with no such exception.

**Trigger:** Plain use: the guide's own run7/day1/a.root, and then `rucio download demo:run7`. production.md advises a prefix with slashes for every job.

**Got:** "None of the requested files have been downloaded." Only -v shows why: No such file or directory, for NAME.part. `--no-subdir` does not help.

**Cause:** The stock client makes no folders for the slashes in a name, and client/naming.py:125 makes such names by default. The bug is in the stock client, but no page warns of it.

**A fix to try:** Probably only a sentence in rucio.md and guide.md, with a way round. Whether the metalink could give another local name was not tried.

**Repeated:** twice at 198365fd. The control (no subfolder) passed.

**Test.** `tests/known/commands/stock-client-cannot-download-subfolders.py`, which is expected to fail.
