# Files at rest are packed

## The problem

A file with a real name, a GUID, an MD5 and two replicas took 896 bytes: three rows and eight index entries, of which the name's alone took 231.
So 900 million files needed 800 GB, and when datasets fill side by side, one dataset's 100 files lay on 200 pages.

## The layouts

The scripts in [packs/](packs/size-1-today.sql) tried three in plain SQL, on a million files. WAL is just after a checkpoint.

| | Bytes | WAL of a new replica | Why not |
|---|---|---|---|
| As it was | 896 | 2,906 | |
| A. A hashed key for the name, leaner indexes | 660 | 2,906 | No search by a name's start |
| B. One narrow row, with a shared stem and a shared set of locks | 286 | 5,688 | A new lock moves the row in an index |
| C. 25 files of a dataset in a row | 135 | 374 | Chosen, with the changes below |

C's 135 bytes left things out that Kestrel answers: times to the microsecond, when a file joined its dataset, the ways from an id and from an owner to a file, and the order of names.

## What was built

- **Packs go by name, not by dataset.** A scope's packs do not overlap, like the leaves of an index. That gives look-ups, searches by a name's start and uniqueness with one entry for each pack.
  It needs no idea of what a stem is, since lz4 finds what neighbours share, and files in no dataset or in several are no special case.
- **Membership is packed apart,** in runs of ids. Packs of one dataset would overlap in their ids, and a page of a huge dataset would have to look at all of them.
- **A loose row hides the packed one.** To take a file out of its pack would make the holders of its neighbours wait for each other. So only the packer writes packs.
  A new lock writes one row of `file_states`, as before, and leaves the name packed. The name comes loose only for an erasure, a handover, a keeper or a first GUID.
- **The directory** is packed in runs of keys. A run is written anew only once it gains 16, since names with a GUID fall at random.

## How no statement overlooks a packed file

About 200 statements read the three tables, and a missed file would look lost, dark, or free of name.

| Way | Outcome |
|---|---|
| Views under the old names | Right by construction, but PostgreSQL cannot turn `id = x` into a look at the one pack that has it. Nearly every statement would read all packs. Not built |
| Those views over a thin row for each file | Plans would stay, for about 100 bytes a file by estimate. Not built |
| **Functions as doors, and a test that refuses any other way** | Chosen. It reads all source, the schema's functions and later migrations |

Two races needed care. A birth that waits for the packer's deletion of the same name would then succeed, so a trigger looks at the packs again in a later snapshot.
And a file that leaves a run while the packer rewrites it would stay in it, so both take a gate.

## Figures

With 200,000 files of `size-1-today.sql`, but with each time drawn at random within an hour, which compresses worse than real ones.
The machine was shared and busy, so the times are the server's CPU, and vary by a third.

| | Before the doors | Loose | Packed |
|---|---|---|---|
| Bytes a file | 896 | 896 | 247 |
| A look-up by name in a batch of 100, µs | 20 | 19 | 19 to 24 |
| One look-up alone, µs | 100 to 128 | 123 to 156 | 96 to 134 |
| `files.look` at 2,000 files of 20 datasets, µs a file | 2.5 to 2.9 | 3.3 to 3.6 | 7.9 to 8.7 |
| The same at 100 scattered files | 7 to 12 | 11 to 12 | 31 |
| WAL of a new replica and lock, just after a checkpoint | 4,216 | 4,231 | 332 |
| `kestrel check`, µs a file | 40 | 47 | 111 |

Of the 247 bytes, names and checksums take 117, replicas and locks 74, memberships and owners 26, the GUIDs' index 16, `store_files` 10 and the places 5.
Packing takes about 70 µs and 680 bytes of WAL a file.

Through a real cluster, one run each on that machine:

- `python -m benchmarks.size --files 6000 --packed` gave 285 bytes an uploaded file, of which the four packed tables took 174. So few files make every table's first pages count.
  An imported file took 1,565, of which its paths took 969.
- `python -m benchmarks.big_rules --files 200000` made its locks in 5.6 s on loose files and in 5.4 s with `--packed`, for 8 and 10 s of the catalogue's and the evaluators' CPU. Three million were not run.

## Wrong guesses

- That inlined doors are free where nothing is packed. PostgreSQL sets up every node of a plan at each execution, and a look at one loose file went from 130 to 390 µs.
  The packed halves of the doors to many files are therefore PL/pgSQL, those to one file have three nodes, and `look_at` tries the loose tables first.
- One key of 20 bits for each GUID took 50 bytes a file until there were millions. Two keys of 13 bits take 16 at 200,000 files, and less with more.
- Building each block of `pack_places` in one statement took over half of the packer's time. A loop of assignments does not.

## What it costs, and what is left

- A look at scattered packed files takes three times as long as at loose ones, since each decompresses its pack.
- A detachment of a packed file waits for the packer's batch, and for others from the same 500 members.

## The second round

Packing was off by default, an imported file still took 1,466 bytes when packed, and an erased one stayed loose. The gains are in bytes a file, each by itself, on 20,000 uploaded and
20,000 imported files of `benchmarks.size`.

| Change | Before | After |
|---|---|---|
| Paths as *forms*, in a row for 64 ids. The name, Rucio's two folders and the incarnation each become one character | 513 | 25 |
| A claim is a flag on its path. *Clues* lead to it by path, ending and content: sorted runs of short hashes, which are only hints | 448 | 45 |
| Ballast in `file_runs` and `pack_places` | 30 | 12 |
| Ballast in `metadata_blocks` | 67 | 46 |
| Numbers are indexed in pieces of four characters (200,000 files) | 98 | 45 |
| No array of heirships where there is none, which lets more rows fit | 99 | 94 |

**Ballast.** PostgreSQL compresses no row of under 2 kB, whatever `toast_tuple_target` says. So a dataset of 100 files, or a pack of files with one replica, was stored plain.
A generated column of zeros takes such a row over the limit. That was the wrong guess of the first round.

**Claims.** Of all claims on a path one must win, by a unique index that no longer has the packed ones. A new claim looks at the packs, and a trigger looks again, as for names.
Whoever locks or drops a claim first makes it loose under the packer's gate, so those statements are as they were. A claim whose replica went before it was packed stays loose, since only its hash is known.

**An erased file** is a slot with a flag, and loses its GUID and MD5 when it is erased.

**Not taken.**

| Option | Why not |
|---|---|
| [Whole paths in lz4, and a GIN index of their endings](packs/adopted-paths.patch) | 126 bytes, no claims, and no paths in datasets' folders, which every tape copy has |
| Finding a claim by the name in its path | A path does not tell the scope. Not built |
| GIN with two short keys for claims, as for GUIDs | At 900 million files each registration would read some 400 packs, by estimate |
| A replica's second time as a difference | Imported replicas have one time, copies have two equal ones, and a batch shares them. Two replicas take 30 bytes, 16 of them incarnations. Under 6 could be won, for a decoding in each look-up |
| Larger packs | 64 files make a row of 5 kB, which fills two thirds of a page. 32 fill 88% |

The uploaded file misses its goal by 18 bytes. 32 are its GUID and MD5, 16 its incarnations, 27 its name, and 31 its share of a dataset and a rule.

### What packed files cost

The server's CPU in µs a file, on those 40,000 files, one run on a busy machine. `look_at` now reads packs in one pass, which took its 2,000 files from 9.1 to 4.1, and one from 570 to 300.

| | Uploaded: loose | Packed | Imported: loose | Packed |
|---|---|---|---|---|
| A look-up by name, 100 at once | 18 | 27 | 37 | 63 |
| The replicas of 1,000 neighbours | 1.3 | 4.0 | 18 | 57 |
| `files.look` at 2,000 neighbours | 3.1 | 4.1 | 13 | 19 |
| The same at 100 scattered files | 10 | 22 | 19 | 56 |
| The audit's export | 6 | 12 | 9 | 41 |
| A new claim | | | 29 | 51 |
| The search for a content that no claim has | | | 23 | 31 |
| Packing | | 50 to 65 | | 150 to 200 |

A path costs most where the statement lacks the file's name. Handing forms to the API would end that, but would spell paths in two languages.

### What being on by default needed

- The packer only tried its gate, so erasures that follow each other would have starved it. It now waits its turn.
- 2,000 files that each lie in another pack take 1.5 s, with the gate held. Batches now halve when they take over a quarter of a second.
- Random keys leave a few in a hundred loose, and each pass read those again. At 900 million files that is a quarter of an hour by estimate. A large table is now passed over until the runs would gain 16 each.
- An hour's rest keeps files that come and go out of the packs, and bounds what an import leaves loose.

### The evidence for that

All with `files.pack_after=0s`, on a machine that was several times overloaded.

| Trial | Outcome |
|---|---|
| The fault test on one cell: seed 5501 before this round's format, and 5502 with it | No breach |
| On three cells, seed 5503 | One breach: [a restore failed](bugs/restore-before-failover-with-a-prepared-transaction.md), for a reason apart from packs |
| On three cells, seed 5504 | The checker did not know S3's parts under the new paths. Mended, it finds one breach: an attachment [waited for a cell](bugs/attachment-waits-for-a-cell-that-starts-slowly.md) that was down for 63 s |
| On three cells, seed 5511, 240 s | No breach, in 243 faults and 58,733 calls. It drew no blackout |
| By hand, by a model that wrote none of it, on one cell and three, new and upgraded from 0.5 | 300 to 7,000 files were registered or imported, packed (some after 2 s), erased, audited and restored. No listed path looked dark, no taken one could be registered, and links kept their targets, also after cell 0 alone was restored |
| The simulation | 51 seeds on one cell before the merge. Then 71 on one cell and 12 on three passed. Seed 55608 failed as a connection to PostgreSQL closed with nothing logged, and passed when it was replayed |
| A rule on 3 million files, one run each, with two evaluators | Loose, its locks took 234 s, for 166 s of the catalogue's CPU and 80 of the evaluators'. Packed, 151 s, for 75 and 98. The load differed, so this shows only that it is not much slower. It found [slow views](bugs/views-quadratic-after-packing.md) |
| Packing again after a rule | Only on 21,200 files |

The mix has not been run on packed files, and nothing here was timed on a quiet machine.
