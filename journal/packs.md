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
- Packs fill 80 to 88% of their pages. Each replica keeps two times to the microsecond, and lz4 cannot see that they are nearly equal. Those are the next 60 bytes.
- An erased file stays loose. `files.pack_after` is off until the simulation and the fault test have run at length with it.

## Adopted paths
[A patch](packs/adopted-paths.patch) packs them too, from 514 to 126 bytes, and an imported file then took 1,183. It is not merged: it changes what `files.hold` reads, and has met only 23 seeds of the simulation.
