# A full primary kept its standby waiting, if the machine's folder was on the same disk

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The primary and its standby lost power, and the primary's machine came back with no free byte. Each `kestrel up` there ended with
"No space left on device", and the catalogue was down until room was made. Version 0.2 survived this.

**Cause.** The standby waits for the primary's watchdog to [answer and lend its WAL](full-primary-keeps-standby-waiting.md). Before it started
any program, `kestrel up` replaced `plan.json`, `rucio.cfg` and `processes.json`, each through a new file.

**Fix.** A start needs no room. `write_private` does not fail for lack of room if the file has that content already, which covers the plan, the
client's settings and Patroni's files. The record of processes is written in place if it fits its blocks. If it does not, as when the power loss
emptied it, the supervisor starts anyway and writes it once there is room.

**Cost.** Until then `kestrel ps` and `kestrel down` do not see that supervisor, which a signal still stops. A record that is written in place can
be read half-written, and then counts as empty. A start with a changed plan still needs room.

**Test.** `tests/launcher/test_full_disk.py`, `test_a_machine_whose_own_folder_is_full_starts_its_watchdog`.

**Not taken.** A reserve to delete gives its room to whatever filled the disk.
