# An upload's URL can delete its file, and write beneath its path

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** At XRootD, a second PUT to an upload's URL deletes the first, and the URL can write beneath its path. That path is never listed.

**Cause.** XRootD drops a file whose second PUT it refuses, and takes a token's path to cover all that is beneath.

**Why Kestrel cannot mend it.** The URL's holder chooses the request, and the token has no narrower right to write than `storage.create` on that path. Only a change to XRootD would help, or passing every upload through Kestrel.

**Test.** `tests/known/test_stores_and_copies.py`: `test_an_upload_url_deletes_nothing_and_opens_one_path_at_xrootd` is expected to fail. It shows both at a real XRootD.
