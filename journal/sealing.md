# Sealing an upload by a move, behind one driver interface

**Status:** in use.

## The problem
A client's token outlives the check of its upload, so its path is never listed. 0.3 copied each upload within its store. Counted at two real
XRootD servers, an upload cost 20 or 25 calls and was written two or three times. The driver was one WebDAV class whose session and mounts
callers reached into 17 times, so no second protocol could be added.

## The interface
`storage/driver.py` is a `Protocol`, and `storage/drivers.py` hands each call to the driver of the store's kind, or of a copy's destination. A lint contract
keeps everything else out of `storage/webdav/`. We weighed `context.driver_of(store).stat(store, ...)`, which is plainer to a type checker, against one
object that forwards by its first argument. The second changed no call site. A check says what it verified (`read`, `synced`, `md5`) and takes
an opaque `server`, which is where an S3 driver can put its upload id. PyJWT replaced 40 lines of hand-written ES256.

## When a move is safe
A rename keeps the writer's open handle. So it is safe only where an open file fails the check, and where a late MOVE cannot replace a file.

| Store | An open file | How we know |
|---|---|---|
| XRootD 5.9.2 with `ofs.persist auto hold 0` | Its GET hangs, under any name | Tried |
| The same without that line | It is served, and its writer can still change it behind the cached checksum | Tried |
| XRootD up to 5.7.0, not from 5.7.3 | It is summed first and opened afterwards, so a writer that closes in between passes | Read in `XrdHttpReq.cc`. Versions between were not looked at, and count as unsafe |
| StoRM | It is served, with no checksum | Read. MOVE needs `storage.modify`, and is refused in an area with tape |
| EOS | The writer's permit names the file's id | Read earlier. No trial can show that, so EOS moves only by the operator's choice |

The kind cannot say whether a site has that line, and an operator would not know to ask. So the verifier tries each store by itself, and hourly after that: it
holds a PUT open, moves the file, and must fail to check it, while a closed file passes as quickly as before. Without that control a slow store would look safe.
Each data server of a cluster is tried, since each has its own configuration. We first meant to try stand-ins too, but then every store's log would have had files that no user made.

## Traps
- With `ofs.persist`, a PUT that is refused because the file exists deletes that file. The HTTP client used to repeat any request whose idle connection
  broke, so a late first PUT could have deleted a listed file. A streamed PUT now takes a new connection and is never repeated.
- **`ofs.persist` lost a listed file.** We had taken the line for harmless. XRootD syncs a file's entry into its log at the open, and never syncs its removal. After a simulated cut, 60 s after a copy and with the kernel's
  write-back at 600 s, the bytes were whole on disk, and the restart deleted them: "Unpersisted". Without the line that file had survived. So the log belongs in memory, where a cut ends it; Kestrel deletes unfinished files anyway.
  No trial can see where it is. On a disk the loss falls within the write-back time, which `settling` must cover in any case.
- A hanging GET is told from a hung store by a PROPFIND, and then counts as busy. Such checks have slots of their own.
- A site may give a true `cksum` under the name by which Kestrel's program shows itself. So that value is believed only if it equals the adler32, and otherwise asked for again.
- A redirector takes 5 s over a new name. A process that has not heard from it lately [takes an earlier choice, or a server that it names for the marker](bugs/guard-copy-waits-for-redirector.md).

## Looks at the marker
Where each door has its own mount, checks now take turns on one connection, and a look serves all who waited when it began. XRootD hangs up after a 404, so the
look counts only for the very connection that made it. A caller that has waited 100 ms takes a connection of its own, as before. So over a long link nothing is saved, and
nothing is lost but that wait. A timer that gathers checks was not built: it would delay each lone caller, and hold copies' slots.

## Calls for each file, at two real XRootD servers
Counted from the servers' logs over 20 files, with the two requests of a pulling store. One run each.

| | 0.3 | Now | Of which looks at the marker |
|---|---|---|---|
| Upload, 4 MB, with the checksum program | | 4.2 | 1.25 |
| Upload, 4 MB, with its guard copy at the other server and that copy's end | 25, with no guard copy | 10.8 | 1.75 |
| Copy, 10 kB and 4 MB | 5, 5 | 4.5, 4.2 | 0.55, 0.25 |
| Copy, 4 MB, with the checksum program | | 4.9 | 0.9 |
| Deletion, 10 kB | 3 | 2.4 | 0.4 |
| Deletion, 4 MB, by a scratch copy | 7 | 7.5 | 1.45 |
| Deletion, 4 MB, with the checksum program | | 2.5 | 0.4 |

The looks now include those that go by the clock and not by the file: pings of idle stores, and the deleting store's one in 10 s. Over 20 files they are most of the 0.4. Checks of scratch copies come one by one, and shared almost none.

## Other mismatches with the sources
| Found | Done |
|---|---|
| EOS checks a MOVE as a stat, so a reader's token could rename a replica | Lent tokens for reading have a third subject, and `store test` tries a MOVE with one |
| XRootD from 5.9.3 answers a pull with its source's status | The text is read before the status. It also refuses loopback sources, and the error names the cure |
| `ofs.posc=1` lets an uploader delete its own file | The docs say so, and `store test` tries the token at a path that stands for a listed one |
| EOS's permit can rewrite a file | It seals by a copy |
| StoRM 1.14 can have a least file size | The tests' files grow to it. A smaller file's copy fails with the store's words, and counts nothing against the store. Placement does not know the size |
| dCache no longer holds an address to 250 requests a second | The docs. Kestrel only ever slowed down after a 429 |

## The scripts of earlier finds
Of the 19 on storage, 15 were clean as they stood. The one on power cuts found the trap of `ofs.persist` above, and was clean, unchanged, once the log was in memory.
Two time out in their set-up, waiting for an upload to a tape store with the default `settling`, and were clean with that at zero. The one on scratch copies wants to see
such a copy at a store whose limits are 2, where none is made any more. With limits of 20, which leave 2 slots, and the same threshold, it saw 2 and was clean.
That was with 12 files. With its 40 it saw none, because its first look at the store waits for the clients' paths to go; the store's log showed them ending in pairs.
