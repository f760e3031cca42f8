# A restart of the API leaves a waiting `rucio upload` out of its dataset

**Open.**

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** `kestrel restart api` came while the client waited for the settling. The client logged errors and exited 0. The file became
available, in no dataset and under no rule. Its bytes stay, as a held copy.

**Cause:** The client attaches only after its claim, which lasts as long as the settling. While the only API process restarts nobody listens
on the port, and the client spends its three tries, and those of its attach, within milliseconds.

**Fix:** None yet. `docs/rucio.md` says to repeat the command. The port must stay open: the supervisor could start the new process before it
stops the old one, or own the listening socket. Neither was tried. Kestrel cannot attach the file itself, since the client has not yet named the dataset for it.

**Test:** `tests/known/uploads/restart-orphans-rucio-upload.py`, an expected failure.
