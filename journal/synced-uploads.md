# Stock XRootD syncs an upload

## The problem

On six plain XRootD servers `kestrel upload` took 10 min 10 s, under "All is well". An upload is confirmed only when no power cut can lose it, and only a site that had installed Kestrel's checksum program could say so.
XRootD's WebDAV has no sync.

## What survives a power cut

`python -m tests.faults.store_power` runs XRootD 5.9.2 on a loop device, uploads 3 MiB into new folders, moves the file into other new folders, and shuts the file system down without flushing its log. Ten cuts for each cell:

| After the move | ext4 | XFS |
|---|---|---|
| Open for update, truncate to its size, sync, close | 10 whole | 10 whole |
| The same without the sync | 10 missing | 10 missing |
| The same without the truncate | 10 missing | 10 missing |

XRootD syncs only a handle through which something was changed, and otherwise answers OK. It never syncs a folder. Both file systems commit the rename and the new folders with the file, which POSIX does not promise.

Two configurations lost a synced file all the same: [`oss.space`](bugs/sync-misses-name-on-other-disk.md), and [`ofs.persist`'s log on a disk](bugs/xrootd-deletes-synced-copy-at-restart.md).
So a sync also compares the devices of the file and its folder, and has that log synced.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which client? | XRootD's Python bindings are a compiled library with threads of its own, take their authorities from the environment, and would need a whole server in the stand-in | Eight requests of our own, on the driver's TLS settings. The stand-in answers the same ones |
| Which port? | A store's read address may be a cache or a proxy, whose sync says nothing | That of its https, where XRootD takes both protocols |
| What marks the handle as changed? | An empty write is answered before it gets there. A truncate to -1 fails, changes nothing and, by the source, sets the mark. But a release that refused it earlier would silently stop syncing | A truncate to the size that the open handle itself reports, and only if that is the file's |
| Who may sync? | Only the process that moved the file would leave each upload whose API died to the settling. Anyone at any time would make two checks of a large file undo each other for ever | One at a time, by a lease in the upload's record |

**No listed path is truncated.** A paused process could wake after another has listed the file. So a syncer looks at the catalogue once more when it has the file open. From then on XRootD refuses every reader, so no later check can pass,
and an earlier one is refused since it names another turn. The trial makes sure of that lock. A mover syncs only its own copy of a file that is unsaved, which no other mover lists.

dCache syncs what it pulls, and EOS does with `eos.iotype=csync`. Neither can be run here, so they count only on the operator's word, and only after the COPY's success and our own check.

## Cost

- An upload at XRootD takes one more transaction, one more read and two round trips, on a connection that is kept. The store sums the file after the sync.
  It was six, which is 0.9 s from another continent. The five steps after the opening now go together. A sync that overtook its truncation would do nothing and succeed,
  so the answers must come in order, with none put off. A server that fails that once is asked step by step from then on.
- An upload at any other store takes one guard copy, as before, but that now goes to an XRootD.
- A process that dies in mid-sync holds its upload up for at most 9 s. One that [falls silent](bugs/silent-syncer-holds-its-upload.md) holds it for longer.
- Linux reports a failed write-back once. If the process that heard it dies before it records anything, the next sync succeeds. The check after the settling is still made. That lost data, and [a path now gets one sync](one-sync.md).

## A wrong guess

The first run of the model was to show the gain at once, and showed a third of the uploads in time. Every store had failed its trial of moves, since the trial's write timed out on a slow link, and so each upload was sealed by a copy.
