# `get` of `kestrel://` replaced a link or a pipe

**Found by** a model that tested the fix for [damaged files](get-leaves-damaged-file.md). No release has it.

**How it showed.** `get` to a symbolic link succeeded, put a file in the link's place, and left the link's target as it was.

**Cause.** That fix renames a checked file onto the destination, whatever is there. fsspec's own method opens it.

**Fix.** A destination that is no plain file is opened and written, once all bytes have passed the check.

**Cost.** Such a file passes through the folder for temporary files.

**Test.** `tests/cli/test_filesystem.py`.
