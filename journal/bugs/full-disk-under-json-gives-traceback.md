# A full disk beneath --json gave a traceback

**Found by** a model that tried files as users save them.

**How it showed.** `kestrel dataset files X --json > /dev/full`.

**Cause.** The error was also written to standard output, and the last flush came after the handler.

**Fix.** A command flushes before it ends, and gives up an output that cannot be written.

**Test.** `tests/cli/test_full_output.py`.
