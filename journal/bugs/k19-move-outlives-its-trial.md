# A store sealed by a move on a trial that could be an hour old

**Found by** a reading of the manual, by a model.

**How it showed.** A stand-in that serves open files, and was still taken to move safely, let a held write grow after its file was listed. XRootD does so once its site drops `ofs.persist`.

**Cause.** Only the trial showed that a check cannot pass an open file. It is made every hour, or every day at tape.

**Fix.** XRootD keeps a table of open files by the name under which they were opened, and looks there before it looks for the file. So between each move and its check, Kestrel asks for a byte of the client's path. At 5.9.2, with a write held open and moved:

| GET of | With `ofs.persist` | Without |
|---|---|---|
| The final path | Hangs | 206 |
| The client's path | 500, "already opened by 1 writer" | The same |
| The client's path, after the write has ended | 404 | 404 |

The trial stays as a second guard, since an export with `nolock` has no such table. Only a site that gives up both within the hour is exposed.

dCache and StoRM show an open write in each check, by refusing the file or its checksum. EOS and stores of no known kind have no such sign, so they now copy even with `--seal move`.

**Cost.** One more request for each upload to XRootD, after whose 404 the server closes the connection. At those other stores each upload is written twice.

**Test.** `tests/transfers/test_clients_paths.py`, `test_a_held_write_cannot_change_a_file_at_a_store_that_has_changed_since_its_trial`, whose store now states its kind. It failed without the fix. `test_xrootd_shows_a_writer_under_the_name_that_it_opened` in `tests/drivers/test_sealing.py` holds the stand-in to the real server.

**Tried or weighed.** A trial after each move costs each upload some seconds and 6 MB. A look before the move does not help, since the writer can begin anew between the two.
