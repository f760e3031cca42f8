# What timing every interface found

**Status:** a record of two rounds of timing on version 0.1. The fixes are in use, and slow rules now [take turns](one-gate.md) with other heavy calls.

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

## A second round, at new sizes
The machine's load was 25 to 60, and the clusters were on a memory file system.

### A slow rule took its neighbours with it
Calls that arrive together share a transaction, and nothing asked how large a rule was. With a locked table standing in for
size, the rule beside a slow one stayed unsaved. Once the transaction was cut off at 20 s, that looked like an outage, so the
batch was tried again whole and everyone in it got "the catalogue is away". Attachments of up to 25,000 files merged too.

| Option | Why not, or why |
|---|---|
| Weigh each rule before merging | One more round trip for every rule, and only planning knows whether files must be counted |
| Count outside the transaction, with no limit | The best at any size. But a dataset can be made in its rule's transaction, and a revision counts under its own locks. Not built |
| Lift the time limit | A frozen API would keep the collection's gate, and ten such calls the whole pool |
| The batch turns it down, and it runs alone within a limit | Chosen |

Two things were easy to miss. The lone transaction enters its try last: a first try that held that row would make the merged
batch with its repeat wait after all. And it needs turns, by account and in all, or the pool is the next thing shared.

### The limit was not 9 million files
That figure was 5.8 s for 3 million, scaled up. At 3.7 million the count took 33 s, and was refused by the new limit. Its
plan removed duplicates by hashing, and so visited the files at random.

| Counting 3.7 million files | Before | An array of ids for each group, one index pass each |
|---|---|---|
| In runs, for grouping NONE | 33 s | 2.4 s |
| By datasets, for shared files | 6.6 s | 2.6 s |

11.1 million files were then packed in 29 s: the client gave its first try 10 s, and that try's work was thrown away. A longer
first wait would delay every rule when an API freezes. So the server now sends `102 Processing` while it works, and the 10 s
count only silence. Blanks ahead of the JSON would pass any proxy, but fix the status before it is known. The packing was
not timed again. A container of 290,000 datasets still held a small rule
of its account for 1.7 s. We did not find out whether that is the account's lock or the API's own loop.

### Back-pressure broke the stock client
It repeats a 503 three times, within 1.75 s. Stating one rule a call, it got through on its third try five times in one run.
After a call with 200 rules its account's debt outlasts the tries, and the script fails. It does wait ten minutes for an
answer, so its calls are now held. Only a tenth of the API's places may be held, as look-ups need the rest.

We feared that slow stores would count as arrears. With 16 stores that each delay requests by 1 s, 3,000 rules went in
unslowed. When other clusters shared the cores they were slowed for some seconds: once an account's desk has been full in the
last second, its whole backlog counts, also the part that waits for stores.

### Smaller things
- `kestrel search` described each matching file again, although its size comes with the match. 3 million matches took 35 s,
  and now 11 s, which is the command's own time for laying out the table.
- A list of rules costs the API 50 µs a rule, spread over decoding, dates and dataclasses. Reading ahead and filtering a
  page at a time gained about a tenth, which is within the noise.
- A stock upload cost the API 30 ms a file, and we suspected a hidden listing. It is 12 lone calls and a handshake.
- Checksums of small files cost 32 µs each in one thread and 360 µs in eight, which hand over Python's lock at each system
  call. One reader at a time would mend that, and slow every network file system, so we left it.
- An import of 71,300 files left about 40 leftover copies at a healthy store. Its last step counts as a restore, so movers drop
  the copies in flight and make them again. The leftovers wait until deletion is resumed.
