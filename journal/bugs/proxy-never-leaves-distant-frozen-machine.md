# The shipped HAProxy takes API machines that are 160 ms away for down, always, and so never leaves one that freezes: half of the new calls hang

**Known issue (stuck or slow).** The shipped HAProxy takes API machines that are 160 ms away for down, always, and so never leaves one that freezes: half of the new calls hang.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** two machines, each 160 ms of round trip from the proxy. HAProxy 2.6 logs "Layer6 timeout, check duration: 301ms" for both, and serves all calls by `busy1` and `busy2`. One machine freezes. Of 8 calls sent 6 s later, 4 had no answer in 20 s. The proxy's own limit is 11 minutes.

**Cause.** with `timeout check` set, HAProxy gives a check's connection, TLS included, the lesser of `timeout connect` and `inter` (its manual, under `timeout check`). That is 300 ms here, and not the 5 s that the file means to give. The backups have no check, so nothing ever ends their calls.
The same 300 ms holds for a near machine that is busy, which "greets new connections last". Two late greetings then cut off all its calls by `shutdown-sessions`. That was not run, and may be part of L49.

**Test.** `tests/known/outside/proxy-never-leaves-distant-frozen-machine.py`, which `make known` runs.
