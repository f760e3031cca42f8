# What timing every interface found

`benchmarks/breadth.py` runs each everyday feature through our command, the stock client and curl, at sizes that nothing
had been tuned to. Today's figures are in `docs/performance/breadth.md`. The machine was shared, often at a load of 70,
so we went by CPU time.

## A search that matched many datasets was quadratic
20,000 matches cost the catalogue 26 to 37 s of CPU, and 37 matches next to nothing. Earlier benchmarks had searched
*among* many datasets, for a few. A search runs with a free planner, since only the planner can pick an index for the
user's values, and the matches were described in the same transaction. There it chose a merge join for each dataset's
total, which walks the counters from the first up to that dataset. Matches are now described under the pinned plans, in
0.7 s, and not at all if only names are wanted, which takes 0.05 s. Conditions on `length` and `bytes` had the same join,
and now pass an array of ids.

## Grouping NONE chose stores 3 million times
That took 125 s of the evaluators' CPU, against 43 s for a rule that places the dataset whole. Drawing once for each 30
files of every transaction was the first idea. It would have spread a rule of 2,000 files by only 64 draws, about 25% off
the weights. Instead a lot holds at most a ten-thousandth of the bytes that the rule still has reserved. A rule of under
20,000 files of one size draws for each file as before, and so does the tail of a huge one. A lot never spans two of the
runs that a tight quota is planned in, so it is sure to fit. On 300,000 files the evaluators now take 5 s against 4 s.

Planning such a rule under a tight quota still reads every file's size in one transaction, which bounds it at about 9
million files. Totals alone cannot promise that files pack, since they do not say how large the largest is.

## Listings
A file with two replicas cost the API 8 µs when timed alone: 3.7 to read its row, 2.5 to choose and order its stores, 1.5
to make its line and 0.6 to encode it. We kept the changes that add no second way to do anything: fewer and larger writes,
lines decoded and tables laid out in blocks, and one question a statement to skip the probes for hidden replicas.

Listing 3 million files took as long as the API's and the catalogue's CPU times together, although the next page was
meant to be read meanwhile. Its task was created, but got no turn to send its statement until the page had been encoded.

| Reading a page of 1,000 files | Python, µs a file | PostgreSQL |
|---|---|---|
| A row for each file, with an array of replicas (kept) | 2.6 | 5.2 |
| Two flat statements, joined in Python | 2.6 | 3.2 |
| One row of arrays, a column each | 1.4 | 3.6 |

The API is the slower of the two, so the best of these would gain a listing about 15%. We left it.

## Left as it is
A drain costs the catalogue about twice what a rule of that size does, as each last copy gets a rule of its own. The stock
client's uploads and downloads are bound by the client itself, at about 70 and 20 ms of CPU for a small file.
