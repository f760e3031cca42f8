# Uploads from a client that does not say where it wrote

**Status:** in use.

Kestrel uses each path once and records it before any byte moves. Rucio's client asks for a file's path twice, probes the
first answer, writes the second, and then claims the replica without naming a path. If the probe finds a file, it skips
the file for good: no claim, no attach. These decisions come from reading and running that client; none is about speed.

## Which path to answer with

`lfns2pfns` answers with the newest open attempt, and the claim checks every open attempt, newest first. A look-up gives
no URL for an unfinished upload, so a rerun registers the file again and gets a clean path. Two clients can be given one
path. That is safe because a write URL cannot overwrite.

## The upload that stops after its write

If the client dies after its PUT, the verifier makes the replica available by itself. A rerun then finds the file, skips
it, and the dataset never gets it.

| Option | Why not, or why |
|---|---|
| Attach on the server | Nothing on the wire ties the file to the dataset before the attach |
| Always answer with a new path | Every script that calls `lfns2pfns` to read gets a wrong URL |
| Swap the path in `signurl` | The same wrong answer, in a place where it is harder to see |
| A new path only while the upload looks unfinished | Chosen |

Unfinished means: the caller owns the file, it is in no dataset, and the replica has never had a lock. The second copy is
discarded when it is claimed, and deleted after its URL expires. The cost is that an owner who wants to read such a file
must pass `operation="read"`. `test_repeating_a_half_finished_upload_finishes_it` stops at each of the four steps.

## Writing before registering

With `--register-after-upload` the path is asked for before size or checksum is known, so there is no file to record an
attempt on. Refusing the option would have been simplest, but scripts use it. `early_paths` reserves a file id and an
incarnation, so the path has the ordinary form, and registration turns each path that was signed for into an ordinary
attempt. Here every call gets a new path: given one with bytes at it, the client tries to delete them, and clients never
get a token that deletes. Bytes that are never registered are dark data.

Nobody pays for them until an audit takes them. Their size is unknown, and a write token cannot limit it. Deleting at a signed path
when its row expires would be quicker, and was dropped: after a restore that row is back, while its file may have been registered
since the backup, and the DELETE would take the only copy. The audit has the guards for that.

## A repeated attach

It stays an error, as in Rucio, because scripts catch it. So when the client resends an attach whose answer was lost, it
reports a failure although the upload is whole. Kestrel's own upload attaches in its first call and has no such step.
