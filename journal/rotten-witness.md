# Reading the last other copy before a good one goes

**The problem.** Stores answer a checksum query from a cache, so a file that rots with its size and mtime intact still
passes. A lone witness over `verify.read_directly` used to be trusted if it had been written or read within
`deletion.witness_freshness`, one day. That lost a file under default settings, in a trial of the commands by hand:
upload 90 MiB to Geneva, copy it to Mumbai, overwrite four bytes at Geneva and put the mtime back, remove the Mumbai rule.
A second later the good copy was deleted, "checked at GENEVA_DISK", and the next download found the file lost. A 5 kB file
in the same dataset was saved, because small witnesses are read. The test for this case had aged its witness first.

**The options.**

| Option | Outcome |
|---|---|
| A shorter freshness | Not built: the loss above took two seconds from upload to deletion |
| Before a good copy goes, its lone witness must have been read since the deletion was queued | Chosen |
| The same before every deletion | Not built: the verifier reads a large file by copying it within its store, and deleting that scratch copy would ask for another reading |

**The cost** is one copy within the witness's store for each large file that goes down to one disk copy. Files over a day
old paid that already; now young ones do too. Files with two other copies or one on tape, and small files, pay none.
