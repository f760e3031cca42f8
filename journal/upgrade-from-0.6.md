# Upgrading from 0.6 with no stop

**The problem.** The work after 0.6 had been written as if 0.6 were unreleased. It edited two of its migrations, and added 15 that end older processes.
A catalogue of 0.6 did not open at all (`ballast()` was missing), and the manual promises that from 0.6 on there is no pause.

## The schema

| What the work had done | Options | Chosen |
|---|---|---|
| Generated columns of ballast in five tables | Adding one writes the whole table. A default is not applied by an update, so the new arrays would stay uncompressed | A plain column and a trigger. A dump now carries the zeros |
| A fourth value, `erased`, in the enum `file_list` | A new value cannot be used in the transaction that adds it. A restore keeps just that transaction open, to read an older catalogue | The list `owned`, with the subject 0. One count had summed that list for all subjects, which the doors' test found |
| Numbers in metadata indexed in pieces | The index would have to be built anew, and searches by value would read every block meanwhile | Taken out. An imported file's numeric metadata takes 98 bytes again, and not 45 ([the measurement](packs.md#the-second-round)). The code is in the commit "Bring in the work that followed 0.6" |
| `replicas_at` with other columns, `unsettled_dids` dropped | | A new name, and the drops in the final migration |

## The data

0.6 cannot read paths that end with the name, packed paths or erased files in packs. It would adopt files without entering their contents in the directory, and its expirer fails on a backfill that it does not know.
One fact covers all of these: `Grid.mixed`, which is true until the last migration is applied. The packer's new functions and the backfills are in that migration too, since 0.6's own packer calls them.

An expirer of 0.6 adds up notes of reads in whichever cell they lie. Routing the notes by release was weighed. Instead, the final migration sends the stray sums home.

## The guard

`tests/catalogue/test_beside_last_release.py` prepares every named statement of the last release on its own schema and on the expanded one, and today's on the expanded and the final one. It also compares the released migrations' text.
It sees no statement that Python puts together, no change of meaning, and no [stored JSON](bugs/old-release-cannot-read-longer-arrays.md). The live upgrades in `tests/launcher` are for those.
