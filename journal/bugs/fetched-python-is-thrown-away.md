# `make` sometimes throws away the Python that it has fetched

**Fixed,** before any release had it. The environment worked, on the machine's own Python.

**Found by** one such environment, and then by repeating a small install on a busy machine. One of twelve ended with SIGABRT and no message, after it was complete.

**Cause.** The installing process ended straight after Rattler's work. Such an abort is known of libraries whose Rust threads return to a Python that is shutting down. `deploy/make_venv.py` took the exit code for a failed install.

**Fix.** That process leaves without shutting Python down.

**Test.** `tests/unit/test_make_venv.py`.

**The same in `kestrel binaries`.** It too ends straight after Rattler's work, though three real runs did not abort. So Rattler now runs in a process of its own for every caller. `tests/launcher/test_binaries.py` forces the abort.
