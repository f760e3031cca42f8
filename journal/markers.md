# No marker, no trust

**Status:** in use. `runner/new_markers.py` gets a store its marker, `verification/markers.py` keeps it, and `verification/overlaps.py` compares stores.

## The problem
Kestrel guessed which storage a store was. At a new cluster it marked the servers that looked mounted, by what their folders held ([KP8](bugs/KP8-bare-data-server.md)).
A store that it could not write had no marker, and was believed while it showed ten neighbouring files, or anything at its root ([KW9](bugs/KW9-unmarked-twins.md)).
A marker at another store switched one of the two off, though it might be a copy ([the original went off](bugs/copied-marker-switches-off-original.md)).
And only a sentence in the manual kept an old cluster from deleting beside its restored successor.

## The choice
The marker's name is drawn when the store is added, and the store is trusted only once that folder has shown. Where Kestrel cannot know, the site makes it.
The gate is in the driver, on the way of every check, copy and deletion. The choice of servers and the look at neighbours are deleted.

| Question | Answer | Why not otherwise |
|---|---|---|
| Who records the marker? | Whichever process needs it first | Left to the verifier, an upload just after `store add` would fail. Unrecorded, it could be made again on a bare mount point |
| What of clusters that earlier versions marked? | They need a new marker from the site. Its name follows from the old, so it can be made beforehand | Renewed by Kestrel, a server that is bare at that moment would be marked again. With only a warning, it would stay trusted |
| A marker that shows one way | Both stores stay in use, as one place for a rule's copies | A copy, a nested store and a door with an old listing look the same. Counting as one is safe for all three |
| When are markers renewed? | When no catalogue on the server went on from the backup, and deletion is resumed | Otherwise the live catalogue's markers are kept, or a second restore would bring back one that was removed |
| Who renews them? | Kestrel, beside the former one | That shows the mount, so even a cluster's site has nothing to do |
| What waits for the renewal? | That store's copies bear no witness | Refusing to resume deletion would let one dead store stop it everywhere |

Removing the former marker was not enough. An erased or dark file goes with no witness, and so with no look at any marker, and the successor's new files are dark to the old cluster.
So each process looks at a store's marker before it deletes there, at most once in 10 s.

Two scripts of older bugs, [dark-name-with-escape-deletes-replica](bugs/dark-name-with-escape-deletes-replica.md) and [redirect-garbles-accented-path](bugs/redirect-garbles-accented-path.md),
wait for Kestrel to mark a cluster. Copies that make the folder which `store test` names are clean.

## Claiming the stores
Replacing markers left two holes. The old cluster [still deleted](bugs/old-cluster-deletes-at-later-store.md) where the new one could remove none.
And the replacing began with the restore, so a rehearsal that reached the real stores stopped production's writes.

| Question | Answer | Why not otherwise |
|---|---|---|
| When is the claim made? | The notices [before the first new file](bugs/k04-old-cluster-deletes-successors-upload.md), the rest when deletion is resumed | Nothing tells a trial from a real restore before that. The price: an old cluster that is left running deletes until then |
| How does it reach a store that the backup lacks? | It does not. The old cluster asks all its stores for a notice (`runner/successors.py`) | A missing marker alone may be a lost mount, which must not stop deletion everywhere |
| Whom does a notice name? | The marker | A cluster's id would need a migration, which the old cluster and the restore would each run with another result |
| Who asks? | Each process, before it deletes | A daemon that polls would race the reaper when the old machine boots |
| What of a silent store? | It has 10 s, as for any request, and is then asked without a pause, so that only one deletion waits | With no limit, one dead store stops all deletion. [2 s was too little](bugs/slow-claim-is-missed.md). Stores that count as down are asked too, since a removed marker can be the cause |
| What of a store that finds every name? | A notice counts only if a name that was never made is missing there | Else that store [stops all deletion](bugs/any-name-taken-for-a-claim.md) |
| What of a witness that cannot be claimed? | A spare copy also waits for its own store's claim | Otherwise each cluster could take one of two copies, on the strength of the other |

It costs a process that is deleting one PROPFIND for each store every 5 s, off the path of its deletions. The first after a rest waits for the slowest store.

## The invariant
**A restored cluster relies on a store only once its notice lies there. A cluster deletes at a store only once that store has said that it has no notice.**
Both halves are about one store, so no store waits for another. That a notice also counts at all other stores is slack.

The claim used to obey `--no-write`. But a switch is a row in one catalogue, which the other cluster does not see. Each patch for that bred a bug:
[unheard-claim](bugs/unheard-claim.md), [a reopened store](bugs/reopened-store-takes-upload-without-notice.md), [a wait on unrelated stores](bugs/one-down-store-stops-all-deletion.md).
Either the old cluster waits for other stores, or the new one makes folders at closed ones. It now does the latter. It still removes no marker where deletion is switched off.

Only the store's own refusal excuses a claim, since it holds for both clusters, which have the same keys. Such a store takes registrations once another has the notice, and, if it is closed for deletion too, bears witness.
It is asked again every minute, in case its site opens it.

## What cannot be caught
- **A marker that is made on a bare mount point,** by a site or when a single server is added. Every answer of such a server is one that a mounted, empty server gives, so no client can tell them apart.
  When the mount returns the marker is gone, and the store is no longer trusted.
- **A store within another, beyond the search.** WebDAV shows nothing above a root, so only a walk of the outer store can find the inner one, and a tree of links has no end. Registration and deletion still see it by the markers.
