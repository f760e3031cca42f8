# `kestrel upload` fails at its first try if an S3 or EOS store is away for a few seconds, though it outwaits that at XRootD and dCache

**Known issue (broken promise).** `kestrel upload` fails at its first try if an S3 or EOS store is away for a few seconds, though it outwaits that at XRootD and dCache.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** SeaweedFS 4.18, or the EOS stand-in, is away for 6 s as the command starts. It exits with 75 before the store is back: "S3 takes no upload now. S3: cannot connect to ...".
At EOS this needs a folder that this API process has not made ready in the last 10 minutes. At S3 it holds for each file that is started meanwhile.

**Cause.** At these stores the API asks the store before it gives a URL. `api/uploads/upload_places.py`, `prepared` and `server_for`, turn a `StorageError` into a plain `ServiceUnavailable` in the ticket, with no `store_silent`.
`client/upload.py`, `Upload._send`, repeats only tickets that have `store_silent`. It puts any other straight into `failed`, and does not use its three tries either. After one such failure `prepared` refuses the rest of the call's files too.
An XRootD cluster takes the same path if its redirector is away (inferred). With only its data server away it held.

**Test.** `tests/known/uploads/upload-gives-up-at-once-on-restarting-store.py`, which `make known` runs.
