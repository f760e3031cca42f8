# Files' metadata is packed by key and block

## The problem

An imported file with 8 keys took 3,700 bytes, against 830 for an uploaded one (`python -m benchmarks.size`). Its keys took 1,534 of those, in a row and three index entries each.
The import's record had them again, in 292, and a flag for its MD5 took 61. Every real user begins with an import.

## The choice

One row holds one key for 64 neighbouring ids: the distinct values, and a byte for each file that points at one. So a key that a dataset's files share costs about 5 bytes a file, with no notion of "shared" to keep true.

| Need | How |
|---|---|
| Equality and `text*` | A GIN index of each block's values, as lexemes |
| `<` and `>` | Each block's least and greatest value. For one-sided tests that is exact |
| What the import last found | One bit for each value. Only a value that is changed here leaves a record |
| A single change | It takes the key out of its block and writes a row, as before. The expirer packs that 30 s later. So neighbours do not wait for each other |
| An import | It writes blocks directly |

The planner cannot see files in a block. So the search counts the blocks of each condition. With up to 250 it begins there. With more it probes names in order,
for as long as the blocks would take, and then changes over. That needs no statistics, and costs at most about twice the better way.

## What else was weighed

Only the first was measured.

| Option | Why not |
|---|---|
| A file's own keys in one unindexed document, and the shared ones on its dataset: 155 bytes | A search for one `panda_id` would read the scope. And a file may be in several datasets, or leave its own |
| A digest for each key in the import's record | 32 bytes and a row for each file, and a collision would overwrite an operator's change |
| Blocks as the only form | Each registration with metadata would rewrite a row that its neighbours want |
| A join that the planner may turn either way | It would unpack 64 files for each name that it probes |

## Figures

`python journal/packed-metadata/searches.py 200000`, on a busy machine. Keys and record fell from 1,831 bytes a file to 191, of which 98 are the index of values. Three of the keys differ from file to file.
The backfill packed 5,100 to 8,100 files a second. These are the milliseconds for a first page, the best of three. Under a heavier load, and beginning with up to 100 blocks, `lumiblocknr` took 36 and the pair of conditions 84.

| Search | Found | Rows | Blocks |
|---|---|---|---|
| `{'panda_id': 6003959500}` | 1 | 2 | 3 |
| `{'panda_id': '60000079*'}` | 1 | 2 | 3 |
| `{'task_id': 37000020}` | 100 | 2 | 3 |
| `{'lumiblocknr': 7}` | 118 | 3 | 8 |
| `{'events.gt': 49990}` | 46 | 269 | 5 |
| `{'events.gt': 49000}` | 2000 | 145 | 235 |
| `{'events.gt': 100}` | 2000 | 10 | 13 |
| `{'campaign': 'MC7'}` | 800 | 5 | 3 |
| `{'datatype': 'DAOD_3'}` | 2000 | 19 | 12 |
| `{'project': 'mc23_13p6TeV'}` | 2000 | 15 | 15 |
| `{'project': 'mc23_13p6TeV', 'name': 'c4ca*'}` | 100 | 2 | 10 |
| `{'project.ne': 'mc23_13p6TeV'}` | 0 | 365 | 14 |
| `{'datatype': 'DAOD_3', 'events.lt': 500}` | 74 | 6 | 28 |
| `{'campaign': '*C77'}` | 900 | 22 | 21 |
| `{'task_id': 5}` | 0 | 1 | 4 |

Since then the index and the rows [have shrunk](packs.md#the-second-round), to 138 bytes and less. On a busier machine the first two searches then took 4 ms each, and their rows 4 and 7.

**A wrong guess.** Blocks were first counted by the index alone. `*C77` has none, so it probed for 300 ms before it read the blocks in 30. Blocks with few values are now tested as they are counted.

## What it costs

- A search takes a few statements more. One with two fairly common conditions is the worst case: it looks up every file of the one before it tests the other.
- Changing one file's key rewrites its block's row twice.
- To count the blocks of a very common value, PostgreSQL first builds its whole bitmap. At 900 million files that may take some tenths of a second, once for each search. It was not run at that size.
