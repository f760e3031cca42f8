# `rucio download` fetches no file that `kestrel upload` took from a subfolder or gave a `--prefix run7/`

**Known issue (broken promise).** `rucio download` fetches a file whose name has a slash only if its folders exist, and exits with 0 either way. Kestrel's own client makes them.

**Open.** The bug is in the stock client, but Kestrel makes such names by default.

**Found by** an independent test of the clients, by a model.

**Harm:** broken promise. The command exits with 0 (N26), and nothing is saved.

**Promise:** C10: rucio.md lists downloads of files, datasets and containers with no such exception.

**Trigger:** Plain use: the guide's own run7/day1/a.root, and then `rucio download demo:run7`. production.md advises a prefix with slashes for every job.

**Got:** "None of the requested files have been downloaded." Only -v shows why: No such file or directory, for NAME.part. `--no-subdir` does not help.

**Cause:** The stock client makes no folders for the slashes in a name, and client/naming.py:125 makes such names by default. The bug is in the stock client.

**What a server can do,** by `downloadclient.py` and `rse/protocols/` of the client 41.5.1: The folder must be made on the user's machine, by code that is there already.

| It chooses | Why that does not help |
|---|---|
| The file's name | The local path is the folder of what the user asked for, and then that name. Only that first folder is made. A name without slashes, or with a leading one, is a false answer, and saves the file under another name |
| The protocol's class | That for WebDAV opens the path as it is. That for `gfal` makes folders, but needs `gfal2`, which the client does not bring. The client passes over a source whose class does not load, so a further source with that class might help those who have it. That was not tried, and would help nobody else |
| To refuse the look-up | That would give an error. But the request is the same from a user who has made the folders, for whom it works |
| The names that `kestrel upload` gives | Without slashes there would be no such files. But a repeat of an upload of 0.4 would then make each file again under a second name, and `kestrel download` would lose the folders |

So no fix on the server helps every user, but that is no proof that none exists. The manual gives the way round.

**Repeated:** twice at 198365fd. The control (no subfolder) passed.

**Test.** `tests/known/commands/stock-client-cannot-download-subfolders.py`, which is expected to fail.
