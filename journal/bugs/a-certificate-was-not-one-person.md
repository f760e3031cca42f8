# A certificate was not one person

**Found by** models that tested 0.6.

| How it showed | Cause | Fix |
|---|---|---|
| `certificates-other-spelling-stays-in`: a suspension or removal ended only one of a subject's two spellings | Each was an identity | `model/subjects.py` gives one spelling wherever a subject enters, and a migration merges twins |
| `subject-as-openssl-spells-it-is-refused` | Attributes had the names of another library | The same |
| `suspended-persons-certificate-signs-in`, as another `user` account | A subject counted as a robot's user name | `is_certificate`, in `is_shut_out` and `note_alone` |
| `password-locks-certificate-out` | A password made a subject a user name | No statement gives a subject a first password |
| `certificate-that-openssl-accepts-gets-500` | All extensions were parsed, strictly | Only the proxy's is looked for |
| L15: any authority vouched for any subject, and a revoked certificate's token worked on | Neither was recorded | Signing policies, else the first authority; `certificate_links` |

**Options.** We planned a column for the kind. But 0.6 writes rows beside the new release, and once a subject can get no password, the row already fixes its kind.
Binding to the first authority alone would let whoever comes first win, and would lock people out when an authority is replaced. Policies alone leave out authorities that have none. So a policy decides where there is one.
Serial numbers are kept with the identity, and not with the token, since a minted token may outlive its minter's.

**Cost.** Three more statements for each sign-in by certificate, which we have not timed. A robot's certificate is now shut out with any of its own accounts, as a person is.
A restore takes the first authority from its backup.

**Tests.** `tests/catalogue/test_certificate_identities.py`, `tests/unit/test_subjects.py` and `tests/rucio/test_certificates.py`.
