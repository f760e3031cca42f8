# A restart of the API leaves a waiting `rucio upload` out of its dataset

**Open** for the callers under "What is left". Fixed for the plain command, and for all callers during `kestrel restart`.

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** `kestrel restart api` came while the client waited for the settling. The client logged errors and exited 0. The file became
available, in no dataset and under no rule. Its bytes stay, as a held copy.

**Cause:** The client attaches only after its claim, which lasts as long as the settling. While the only API process restarts nobody listens
on the port, and the client spends its three tries, and those of its attach, within milliseconds.

**Fix:** The wait has moved behind the attach where that is certain to come (`api/rucio_attachments.py`). The command names itself in
`X-Rucio-Script`. Having heard that a file is new, it registers it, and states a rule on it unless it has a dataset. So if the registration
came straight after that look, and the file has never had a rule or a dataset, the claim is answered at once. The command's attach then
commits, and waits until the file is safe. The command counts a file as uploaded only if both succeed.
`kestrel restart` also runs a second API process on the same port while a machine's only one restarts (`launcher/relief.py`).

**Cost:** A read more for each claim and attach of the command. A failed wait shows as "Failed to attach file to the dataset", although the file
is attached. A restart takes a few seconds longer, and a waiting client spends two of its three tries.

**What is left:** In any doubt the claim waits, since a success with no attach after it would confirm a file that a power cut can lose.
That is so for the Python class and for `rucio -v upload`, which cannot be told from a script that makes the same calls and no attach; for
`--register-after-upload`, which states its rule only afterwards; and where the claim comes on another connection than the registration.
These report an error, and a repeat finishes the upload. The file is a held copy meanwhile.

**Not taken:** The client's trace names the dataset before the claim, but has no token and no file name. The dataset that it has just made
may be another file's. A socket that the supervisor owns would cover a crash and no stop, and was not tried.

**Test:** `tests/rucio/test_repeats.py`, the two that begin `test_the_command_`, and the expected failure after them. The find's script exits 0.
`tests/launcher/test_upkeep.py`, `test_the_port_stays_open_while_the_only_api_process_restarts`.
