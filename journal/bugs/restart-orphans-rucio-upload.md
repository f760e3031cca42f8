# A restart of the API leaves a waiting `rucio upload` out of its dataset

**Fixed for a restart and for a crash.** That the client must reach an API after its wait [no server can mend](../upload-attempts.md#what-no-server-can-mend).

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** `kestrel restart api` came while the client waited for the settling. The client logged errors and exited 0. The file became
available, in no dataset and under no rule. Its bytes stay, as a held copy.

**Cause:** The client attaches only after its claim, which lasts as long as the settling. While the only API process restarts nobody listens
on the port, and the client spends its three tries, and those of its attach, within milliseconds.

**Fix:** `kestrel restart` runs a second API process on the same port while a machine's only one restarts (`launcher/processes/relief.py`).

**Cost:** The restart takes a few seconds longer, and a waiting client spends two of its three tries. If it needs another, it reports a
failure, but still attaches its file. With `--register-after-upload` it does not, and must be repeated.

**A crash:** The supervisor makes the socket of a machine's only API process, and lends it (`net/kept_port.py`). So the client's next try waits there until that process is back, mostly for a second or two.
A client that has another API to turn to waits too. The port closes if the process is stopped or held, or fails twice running. `test_an_upload_is_attached_although_the_only_api_process_dies` in `tests/rucio/test_repeats.py` failed without that.

**What is left:** `kestrel stop` and the loss of the machine still close the port. Kestrel cannot attach the file itself, since the client has not yet named the dataset for it.

**Tried and undone:** Answering the claim at once and holding the attach instead, wherever the calls before it on the connection showed that
the command was sure to attach. The file was then in its dataset however the wait ended. But that was a guess, and the wait hung on a write that had
committed. It bred [a success before the file was safe](pooled-claim-confirms-unsettled-file.md), [wrong answers in plain use](resent-attach-at-default-settling.md)
and [a repeat that could not succeed](rucio-repeat-fails-its-attach.md). Those are worse than this bug, in which the client logs errors (and may still exit with 0) and a repeat
finishes the upload. So the claim always waits.

**Not taken:** The client's trace names the dataset before the claim, but has no token and no file name. The dataset that it has just made
may be another file's.

**Test:** `tests/launcher/test_upkeep.py`, `test_the_port_stays_open_while_the_only_api_process_restarts`. It failed without the fix.
The reproducing script exited 0 afterwards.
