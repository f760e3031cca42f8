# Listing a container by file id

**Status:** in use, in `catalogue/copies/lookups.py`.

## The problem
A listing went through a container's datasets one after another, a page to a statement. A file that was attached to an earlier
dataset and detached from a later one meanwhile was left out, though it was beneath the container throughout. A download
would have lacked it, and reported success. To list a shared file once, the walk also read all of its datasets each time
that it met it, which is quadratic.

## Options
Only the last was built. The others were set aside by reasoning.

| Option | Why not |
|---|---|
| One snapshot for the whole listing | A slow reader would hold a connection, and hold back vacuum |
| Read all ids in one statement | Memory and the statement's time grow with the container, without a bound |
| Walk twice, and add what the first walk missed | A file can move during both |
| Merge the datasets by id for each page of 1,000 | Every page visits every dataset: quadratic again |
| **Windows of ids, each read in one statement** | Chosen |

A file's id never changes, so it lies in exactly one window, and that window's statement sees it in some dataset. The datasets
are looked up anew in that statement, so a move into a dataset that was linked meanwhile is seen too. A window holds up to 20,000
memberships, or 20 for each dataset, which keeps the visits to datasets a fixed share of the work. Its range is halved
when it overflows and doubled when it is under half full, and the statement gives the next id, so gaps cost nothing.

## Measured
`GET /dids/{scope}/{name}/files` through the Python client, median of 5, on a local cluster on a busy 32-core machine.
Differences under a factor of two are within its noise.

| Listing | Dataset by dataset | By id |
|---|---|---|
| The same 10 files in 300 datasets | 484 ms | 16 ms |
| The same 10 files in 3,000 datasets | 24,810 ms (51 times) | 79 ms (4.8 times) |
| 300 datasets with 10 files of their own | 109 ms | 89 ms |
| 3,000 such datasets | 939 ms | 432 ms |
| One dataset of 200,000 files | 3,556 ms | 3,072 ms |
| One dataset of 12 files | 10 ms | 6 ms |

Files now come in the order in which they were registered, and no longer grouped by dataset. No order was ever promised.

## What would reopen it
- Containers of millions of datasets, for which [each window takes many seconds](bugs/KH18-listing-huge-container.md).
- A catalogue in which a file's memberships can lie on different servers. The proof needs them in one snapshot.
