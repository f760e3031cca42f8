# Metadata as one indexed row for each key

**Status:** in use.

## The problem
Rucio's filters ask for equality, ranges (`run.gt`) and wildcards, on keys that nobody declares in advance. A search must
not read every DID, and an operator must not have to add an index for each key.

## Options
We built both as bare tables, in [metadata-index/compare.py](metadata-index/compare.py): 300,000 DIDs with five keys
each, on PostgreSQL 18 on a shared 32-core AMD EPYC VM under heavy other load. Both gave the same answers.

| | One `jsonb` document, with a GIN index | One row a key, with B-trees on text and number |
|---|---|---|
| Writing, a DID | 17 µs | 73 µs |
| Space, a DID | 256 bytes | 1,025 bytes |
| `run=1234` | 0.3 ms | 0.2 ms |
| `1000<=run<1010` | 106 ms | 0.4 ms |
| `tag=abc*` | 56 ms | 0.5 ms |
| Two common values | 17 ms | 16 ms |

## The choice
Rows. GIN answers only equality, so ranges and prefixes read the whole table and grow with it, and run ranges are what
physicists ask for. Rows cost four times the space and the writing, which a DID without metadata does not pay. We chose
on that reasoning and measured afterwards.

- `rucio did metadata set` sends every value as text, so `number` is filled for any value that reads as one. Otherwise
  `energy>13` would silently miss what was set from a command line.
- Other statements run on pinned generic plans. A search does not, because whether to start from the name or from a
  key depends on the values. A search for one exact name, which every `rucio download` makes, stays on the pinned path.
- Collections have a name index of their own, so `*muon*` reads a scope's datasets and not its millions of files. We did
  not try a trigram index: every uploaded file would pay for it.

**What would reopen it:** several keys on every file. At 1 kB a file that would about double the catalogue, and documents for
files with rows for collections would be the next thing to try.
