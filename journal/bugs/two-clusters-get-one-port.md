# Two clusters on one machine could be given the same port

**Found by** a clash in one full run of the tests, and by reading.

**How it showed.** A cluster did not start: "This cluster needs port N".

**Cause.** `free_ports` looked only at 127.0.0.1, and reserves for a minute. So it gave out the ports of a cluster at other loopback addresses once that was a minute old, and those of a node that had been down for as long. Tests of cluster files also never reserved the ports that count up from those that they name.

**Fix.** A port is free only if no address has it. The tests keep each cluster's ports bound at an unused address (`tests/support/ports.py`). The earlier releases that they run get the same look, since one took a stopped cluster's port in a later run. A user's stopped cluster can still lose a port, and says so when it starts.

**Cost.** One more bind for each port.

**Test.** `tests/launcher/test_ports.py`.
