# An upload's URL can delete its file, and write beneath its path

**Known issue (loss).** At XRootD, a second PUT to an upload's URL deletes the first, and the URL can write beneath its path. That path is never listed.

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** At XRootD, a second PUT to an upload's URL deletes the first, and the URL can write beneath its path. That path is never listed.

**Cause.** XRootD drops a file whose second PUT it refuses, and takes a token's path to cover all that is beneath.

**Why no token can mend it,** by XRootD's source.

- `XrdAccRules::apply` allows an operation on a rule's path and on all beneath it. It has no exact match, so every token that can create a path can create beneath it.
- With `ofs.persist`, the open enters the path in its queue before it creates the file. When the creation fails, the clean-up removes the entry and the file. No right is checked for that.
  Without `ofs.persist` the store could not seal by a move.

**What would.** Giving clients no URL at the store, and passing every upload through Kestrel. That gives up direct writes, and is not built.

**Test.** `tests/known/test_stores_and_copies.py`: `test_an_upload_url_deletes_nothing_and_opens_one_path_at_xrootd` is expected to fail. It shows both at a real XRootD.
