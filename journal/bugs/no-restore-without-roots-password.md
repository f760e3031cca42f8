# Once root's shared sign-in was closed, no later backup could be restored

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** After `kestrel account member root root --remove`, each restore ended with "Nobody signs in with the user name 'root'". With three cells that came after two had been swapped, and they stayed closed. Version 0.4 does the same.

**Cause:** A restore may withdraw every other way in, so it sets root's password. It took for granted that this user still existed, and was a member of the account.

**Fix:** It enters the user first. A password counts as root's only in a catalogue where that membership exists, so one that was closed is not revived: root gets a new one, in the cluster's folder. `launcher/database/root_password.py` has all of this. Refusing the removal would not have helped the backups that exist.

**Cost:** Whoever wants no shared sign-in removes it again after a restore.

**Test:** `tests/launcher/test_roots_password.py`. Two of its three cases failed without the fix. The find's script passes, on one cell and on three.
