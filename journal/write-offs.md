# A write-off destroys nothing

**Status:** in use. `catalogue/lifecycle/write_offs.py`, tested by `tests/audit/test_write_offs.py`.

## The problem
A write-off unregistered the file, and its remains were then deleted with no witness. So it had to prove that no good bytes existed anywhere, which nobody can.
Seventeen pages in [bugs/](bugs) each add a guard to that proof, or show a way past one: a last look at the stores, records of rotten readings, dumps of every store after a restore,
markers at the arrival of those dumps, and a list of stores that the backup lacked. Four ways to lose a file were still open, and three more were known from reading.

## The choice
People write a file off so that its datasets' rules can be met, and its store be emptied. Neither needs the file to end. So it leaves its datasets, gets a row in
`write_offs` that remembers them, and stays a lost file to the code that rescues those. A trial that only detached the file, with no proof asked for, got the file back in all four open cases.

| Question | Answer | Why not otherwise |
|---|---|---|
| Who puts it back? | The entrance queues it when a copy is listed, and the expirer does it | The datasets' gates come before a file's hold, and the entrance has the hold already |
| What may go in between? | Nothing: no copy is spare while it is written off | With no locks yet, one of two rescued copies would go, perhaps the tape's |
| What if it is attached again, or gets a rule? | It counts as lost for as long as that lasts | Refusing breaks `rucio upload`, which states its rule first. Ending the write-off lets anyone stick others' rules again |
| Do rules on the file itself return? | No. It comes back as a held copy | Kept without locks, such a rule would say OK of a file with no copy |
| When may a drain forget the remains? | When the verifier finds no good bytes and has no doubt, or the store is dead | At once was the first plan. But a slip and a write-off would then let a drain call a store empty that has the only copy |
| What of an erasure that its datasets or rules held up? | It waits, until it is asked for again | Otherwise the write-off [destroys after all](bugs/write-off-frees-erasure.md) |
| How is the flag read? | Only for files that are `noted` | A probe for every file would slow each hold |

The rescue of a written-off file rests for a quarter of its age, up to a day, and its failures are no problem in the status. Dark files are matched against `write_offs`
by content too, since a file's `losses` are trimmed, and go with their store.

## What it costs
Rotten remains take room until the file is erased, and a large one is read once a day. A closed dataset can gain back a file. What a drain has forgotten is found again only by a dump.
After a restore a write-off is accepted at once, so a dataset can lack a file until the dumps are judged.

## The fault test
Its check was that a write-off of good bytes is refused, and that they stay. It is now that they stay, and that the file is no longer written off at the end.
With seed 7451 both held for 41 of 41 files. With the planted bug `final_write_offs`, 39 of 39 were reported.

## The scripts of older bugs
Those for [write-off-while-server-away](bugs/write-off-while-server-away.md) and [write-off-unread-after-an-hour](bugs/write-off-unread-after-an-hour.md) take any accepted write-off for the bug.
Copies that accept it, and demand the bytes and the file's return to its dataset, are clean. The script for [late-release-ignores-outage](bugs/late-release-ignores-outage.md) stops only the expirer,
which no longer stops the catalogue's clock. A copy that stops the whole cluster is clean.
