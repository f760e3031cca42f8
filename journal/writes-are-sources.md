# What a client wrote is only ever a source

## The problem

Rucio's `--no-register` reports success after its write. Up to there it makes the same calls as `--register-after-upload`, or under a known name as a plain upload.
A registration turned the client's path into an upload. So the path shared that upload's id and fate: a wrong figure deleted it, and a failed file took its id along.

Four patches followed: a look before the registration, a limit on the paths taken, one on those compared, and two ways to give up. Eight bugs were still open, and four of them lost bytes.

## The choice

| Part | How |
|---|---|
| A write is a row of `early_paths` | The row lasts until the path is seen empty. The id in the path is never given to a file |
| A registration copies it | It opens an ordinary upload with `Attempt.source`, for each write of the stated size in turn. One is open at a time |
| A failed upload by that client leaves rows | Its own path, and its final one if it is sealed by a move, since no look can tell where a racing move has left the bytes |
| A write goes | Once a listed replica with its bytes has just passed a check, or their file is erased. Or on its account's word, or by the audit |

`File.path` gives the source only while the upload is open. Any code that ends an upload then names a path that nobody wrote, so it cannot delete the source by mistake.

## What was weighed

- **The source as the replica's own `path`.** Every check would have worked unchanged, but so would every deletion: drains, dead stores and freed names all turn an upload into a leftover.
- **Moving the source, and back on failure.** It saves the copy. But a kill between the two leaves the only bytes at a path that is on its way out.
- **The source as a leftover once it is copied.** The reaper would find its witness. But a path with another id looks adopted, and the audit cannot find its file.
- **Deleting a write when its own job is refused its claim.** Built, and taken out. A program can upload with `no_register` and then claim through the same client, so even that refusal may come after a success.

## Wrong guesses

- A pending upload with a wrong MD5 became a lost file, which kept the wrong figures for good. One that is pending only for a registration is now no loss, unless it was open at a restore.
- At S3, a copy through Kestrel seemed the one way for all stores. It reads the file three times. The store's own copy was there already, and only had to stop deleting.

Of 13 stock clients that send one file at once, some still fail: with the exit code 79 if they find it there before their own write, and with 16 if another has stated its rule. The codes 21 and 1, which came with the look, were not seen again.

A source was first handed to the sweeper once its witness had passed. But the sweeper deletes [with no witness, however late](bugs/source-goes-on-a-stale-witness.md). Now each try checks one, and the row stays until the bytes have gone.

A lost file can still list a client's path as its bad replica, so that it is read again. [The reaper gives that path back](bugs/restore-makes-no-register-write-a-bad-replica.md) as a row.

## What it costs

- One copy within the store for each `--register-after-upload`, and room for both until the copy is saved. S3 copied before too.
- What a killed or garbled job wrote stays until an audit or `kestrel unregistered delete`. It takes no room in the store's books. It counts against its account's further writes with Rucio's client, in its cell.
- A second write of the same bytes is read once, to show that it may go. At tape and S3 it is left to the audit.
