# 900 million files

**Status:** the questions are set, and the runs are to come.

## The questions that one machine cannot answer
A file takes about 750 bytes with its directory entry, so 900 million take 670 GB. Our machine has 60 GB free, and its 32 cores were full with [five cells at K = 36](cells-under-load.md).

1. What breaks when cells are on separate machines? One cell and four, with small catalogues, are enough for that.
2. Does K = 100 meet every condition of the mix with 900 million files? With disks of 32 GiB that takes about 30 cells, and 6 for the directory.
3. How long is a cell away when its primary is killed at that load?
4. What K do 1, 4 and 16 cells of equal machines hold, and what limits each?
