# An import that is repeated after a failure leaves an account's certificates out for good, and exits with 0

**Known issue (broken promise).** An import that is repeated after a failure leaves an account's certificates out for good, and exits with 0.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Rucio answers 500 for one account's identities. The import makes the account and exits with 1. The repeat exits with 0, and the account has no member, so its person cannot sign in.
The report lists "identity of type X509" among what Kestrel has no place for, beside `created_at`. By reading, a missing OpenID Connect identity is a problem, which exits with 1.

**Cause.** `_import_identities` in `client/importing/accounts.py` takes certificates only if the account is `new` in this run, and otherwise leaves a missing one out with no problem.

**Test.** `tests/known/access/resumed-import-drops-certificates.py`, which `make known` runs.
