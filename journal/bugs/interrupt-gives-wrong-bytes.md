# An interrupt spoilt a read by `kestrel://`

**Found by:** a model that tested 0.6

**How it showed:** With pycurl 7.45.6, Ctrl-C did not stop a read, which then returned wrong bytes.

**Cause:** That pycurl swallows what a callback raises, and the buffer that was being written was written again.

**Fix:** The bytes leave the buffer before they are written, and the callbacks keep any `BaseException`. A signal mostly lands at a callback's entry, outside any `try`, so pycurl 7.46 is needed too.

**Cost:** pycurl 7.45 is no longer allowed.

**Test:** `tests/cli/test_reading_parts.py`, `test_an_interrupt_while_bytes_are_written_ends_the_read`. That passes without the fix on a newer pycurl. The finder's script takes the oldest that `pyproject.toml` allows.
