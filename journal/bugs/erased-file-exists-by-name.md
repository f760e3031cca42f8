# `kestrel://` said for good that an erased file exists

**Found by** a model that read and tried the new code, before any release.

**Cause.** `info` answered from a file's last look-up, however old that was.

**Fix.** It uses one for ten minutes, as reads do.

**Cost.** One call for a file after that time.

**Test.** The last of `tests/cli/test_filesystem.py`.
