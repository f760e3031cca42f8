# A spare copy loses its task, and is never deleted

**Fixed,** before any release had it. No file was at risk: the copy stayed, and `kestrel check` named it.

**Found by** `kestrel check` after runs on the model of a real grid, for one or two files in thousands. A trigger that logged every change of a task then showed one ending 5 ms after its claim.

**Cause.** The reaper keeps the files of a claim in a table, from which each try takes its own. It gave that table's keys as the files that need work, after one more query.
That was safe until [a file that is put off](put-off-files-keep-their-task.md) went again within its task. A second try for another store's copy could then take the file out during the query, and the new task was ended as idle.
It needs two spare copies of one file, such as a guard copy and an expired one that both wait for a witness to settle.

**Fix.** The answer comes from the reading itself. It costs nothing.

**Test.** `tests/transfers/test_sifting.py`.
