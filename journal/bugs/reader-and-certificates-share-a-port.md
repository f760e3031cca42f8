# With `x509.port` on a reader's port, as the manual's 8444 for both gives, the two share it, and about half of the sign-ins fail while all is said to be well

**Known issue (broken promise).** With `x509.port` on a reader's port, as the manual's 8444 for both gives, the two share it, and about half of the sign-ins fail while all is said to be well.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** a store with `readers = ["local"]`, and `x509.port` set to that reader's port. The setting is accepted. Of 40 sign-ins with a good certificate, 15 and 17 worked. The API logs nothing, and `kestrel status` says "All is well".
By reading, Kestrel's own orders to that reader reach the API just as often. `x509.port` may also be set to the API's own port.

**Cause.** `Door.follow` and `reader.listening` both listen with `shared=True`, so SO_REUSEPORT deals the connections between two programs. The launcher's check of ports does not know this setting.

**Test.** `tests/known/access/reader-and-certificates-share-a-port.py`, which `make known` runs.
