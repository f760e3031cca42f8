# One last look before each deletion

**Status:** in use. `verification/last_look.py` sends every DELETE of the reaper, the audit and the sweeper.

## The problem
Each deleter had its own guards, and each guard looked for a reason to keep a path. So silence passed: "not found", a folder, a store that was not searched. The guards also ran
before the witness was read, which can take minutes. Six bugs came of that, such as [an absent server](bugs/absent-server-skips-check-of-adopted-path.md) and [a link at another store](bugs/link-at-other-store-is-own-witness.md).

## The choice
A deleter says what it judged, commits, and hands that to `LastLook.delete`.

| The path | Goes only if |
|---|---|
| Was made by Kestrel | No listed replica may be another name for it. It is made once, for one file, so its name proves whose bytes it has |
| Is the site's, or dark | Also, the store is [exclusive](exclusive-stores.md), and now gives the file's checksum, or shows the size and date that it showed when the bytes were judged |
| Is the site's, or has a twin, and is not found | Never: no DELETE is sent |

| Question | Answer | Why not otherwise |
|---|---|---|
| When is the checksum asked for? | Just before the DELETE, [in one request](imported-deletions.md). Over 5 GB, or after a try that failed: before the witness, between two looks at size and date | After the commit, summing a large file would outlast the delete token each time |
| Which stores are searched for links? | All but exclusive ones of another site, S3, and for a path on disk, tape | WebDAV gives a link and a mirror that kept its dates the same answers. Searching all would leave every mirrored tree undeletable. Searching only equal `site`s would miss stores that name none |
| Could registration refuse a link to Kestrel's file? | No | It would need an index of all files by content, paid for by every upload |
| Must each deletion ask every cell? | Only near a store with `adopts`, which cell 0 records before the first registration | Otherwise one absent cell would stop all deletion. After an upgrade cell 0's steward finds it out, since no cell's migration sees the others |
| Is a path of Kestrel's described first? | Only if it has a twin | It would add a request to every deletion, and a bad replica must go whatever it holds |

A rename of the doomed path, to see whether the twin goes with it, would tell a link from a mirror. It was not tried: a crash in between breaks the link, and a cache of attributes hides the answer.

## What is left
WebDAV has no DELETE on condition that all our stores heed. So a write, or the registration of a link, that falls between the look and the DELETE is not seen. That is why a site's paths go only at an [exclusive store](exclusive-stores.md).
