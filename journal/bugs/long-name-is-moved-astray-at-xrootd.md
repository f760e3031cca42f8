# At XRootD, an upload with a long name was moved to a wrong folder

**Found by** an independent test of [a fix](k12-long-name-not-recovered.md), by a model. It was never released.

**How it showed.** Each upload of a name of 200 characters or more failed, and left its bytes in an unlisted folder.

**Cause.** That fix put a `+` into the folder's name. It is escaped in URLs, and XRootD does not decode a move's destination.

**Fix.** The folder gives the length of the name's rest in place of a separator, so none of Kestrel's paths needs an escape.

**Cost.** None.

**Test.** `tests/audit/test_long_names.py` now demands that. It failed without the fix. The find's script, with real XRootD, was run again too.
