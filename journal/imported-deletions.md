# Deleting imported and dark files

**Status:** in use.

## The problem
An import leaves each file at the same path at every store. A mass expiry of such files went at about 170 a second with two reapers full, and dark files at 150 to 200 with the cores idle.

## Causes and changes

| Cause | Options | Choice |
|---|---|---|
| Equal paths may be one copy, so each deletion made eight requests for markers, at each try | Keep the answer for some seconds, or share it | One look serves all who asked before it began. Nobody gets an older answer than before |
| The path was described, summed, and described again, each beside a look at the marker | Believe an exclusive store unasked | Not taken: the mark says nothing of what was written before it. One request for size and checksum now comes just before the DELETE. Anything but a match takes the old way, as do files over 5 GB and second tries |
| Links from other stores were searched for twice | | The early search is left out where no other store could have one |
| A witness that found the recalls full repeated its checks and a commit every few seconds | Keep them in memory until there is room | They would fill the reaper's hands. They line up in the queue, and come back at 1,000 a second with no commit |
| A recalled witness waited behind the whole backlog, and kept others out of the buffer | | Its task goes first once the recall has begun |
| Dark files went one page at a time, and each folder was listed behind one lock | | Four pages at once, and a lock for each folder |
| For a dark file of a common size, up to 100 files were loaded, and then again | | One is looked for. If there is one, the checksum is asked for, and kept |
| Each further dump queued the same probes again | | Those that still wait are only marked as asked again |

## Figures
`python -m benchmarks.expiry --files 6000` with one reaper, once each, on a VM with three times as much work as cores. So the rates say little, and the CPU more.

| Files | A second | Reaper, µs | Catalogue, µs |
|---|---|---|---|
| Kestrel's own | 523 | 480 | 317 |
| Imported | 498 | 723 | 417 |
| Imported, with witnesses on tape | 239 | 1,240 | 840 |

An imported copy still costs one request and one query more than our own, which is half as much CPU again. The aim was a quarter.

With 10,000 files on four quiet cores, once each, our own went at 1,710 a second and dark ones at 1,070. The run on imported files failed its last check, that no copy is left, and both runs on tape were cut off after 75 s.
Some of the benchmark's files share their bytes, and the last look leaves to the audit one that has a listed twin of the same date. With one date for all 6,000 files, just the 320 repeats stayed. The benchmark now gives each file a date of its own.
