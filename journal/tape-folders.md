# A folder for each dataset at a tape store

**Status:** in use. The folder is chosen in `catalogue/lifecycle/tape_folders.py`. No real tape system was tried, so what it saves in mounts is not measured.

## The problem
Sites decide by folder which files share a cartridge. A path's folder came from the file's id, so datasets that grew side by side were mixed in
every folder, and each was spread over many. A path is worked out from the file and the incarnation, and never stored, and those that exist must keep working.

## Options
| Where the folder is kept | For | Against |
|---|---|---|
| Nowhere: from the file's datasets | Free | Membership changes, and a path must not |
| In the incarnation's bits | No room in the catalogue | Old incarnations use all 63 bits, so only the sign could flag a new one. A folder of 20 bits would leave 23 random ones, too few for "a path is never used twice", and sites would see numbers |
| One home dataset for each file | 8 bytes a file | Each reader of a path would have to know the store's medium and the dataset's name. A later tape rule could not choose another |
| **The whole path, as the replica's note** | Look-ups, dumps and restores read such notes already, for adopted files. Disk replicas are untouched | 357 bytes for each tape replica, and one more probe in a look-up of its file |

Only the last was built. [note_size.py](tape-folders/note_size.py) gives its cost with names of 50 and 60 characters: 201 bytes in the table and 156 in its indexes, so 36 GB for 100 million
tape replicas. Most of the indexes' part serves only adopted paths, and could be dropped for these. The daily mix has no tape, so it does not show this cost.

The folder is one segment under the file's scope, so a dark file's name can still be read from its path. It ends in the dataset's id, which keeps it apart from namesakes and from adopted files.
A noted path used to mean "not ours". `File.was_adopted` now tells that from the path's suffix.
