# Counting a read before it is answered

**Status:** in use.

**The problem.** API processes gathered reads in memory, so [a kill lost 3 s of them](bugs/k37-accounts-miscount.md). Look-ups are the most frequent call, and must go on in a failover.

| Option | Judged |
|---|---|
| Append in the look-up's own statement, in place of its fence | It costs no statement, but cannot be exact. Only Python knows whether a replica suits the reader, and a read is freely repeated: on a wrong guess, a lost connection, or at a standby while the primary is still at it |
| Only a file on the API's machine | A lost disk loses seconds of reads at any time |
| A row at each dataset's home | A list would wait for as many cells as it has datasets |
| One row for all that a process is about to answer, in any cell; and the machine's disk if none takes it | Chosen |

## How it works
- A process has one note under way, so it makes at most 125 commits a second under load, however many cells there are. It keeps to one of two cells that it has drawn, until that is slow. With a free choice, a process that is itself slow would connect to one cell after another. A file in no dataset waits for nothing.
- A note has its sender's number, and the cell keeps the last. After four times the usual wait, from 25 to 100 ms, the note is synced to `reads/` in the machine's folder, the answers go out, and that sender is never used again. So the commit may still succeed, and any process may deliver the file, in any order and however often.
- A listing of a dataset makes one note for each page of 1,000 files, before that page.
- Each cell's expirer adds its notes up. What belongs to other homes goes by way of cell 0, in a crossing every 5 s at most. Sending it straight there would have every expirer connect to every cell.
- A restored cell drops the notes in its backup, which may have reached their homes since. Files from before a restore are dropped too, since an id may now mean another dataset.

**What is left** is [a limit](bugs/k37-read-with-no-cell-and-no-disk.md).
