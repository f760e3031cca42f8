# Idle connections shut others out

**Found by** a model that tested 0.6, as a part of the known bug L20.

**How it showed.** A caller with no token opened connections until the API process had no descriptor left, and sent nothing. Nobody else could connect for an hour.

**Cause.** Only connections that waited for their handshake were limited.

**Fix.** Once three quarters of the descriptors are in use, an eighth of the idle connections of all the process's ports are closed: the longest idle of the addresses that have the most. An unfinished handshake or head counts as idle.
Behind a TCP proxy all clients still share one address, so there the longest idle go first, whoever has them.

**Cost.** One `getpeername` and one `getrlimit` for each new connection.

**Test.** `tests/unit/test_descriptors.py`.
