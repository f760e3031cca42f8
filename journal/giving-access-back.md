# Only an administrator gives access back

**Status:** in force. Nothing was timed; the options were weighed by argument and by the tests below.

**The problem.** Five bugs had one shape: something that had been refused worked again, as a side effect of another act. Each earlier fix had tried to work out when that was safe, and the next test found a history that it misjudged.

## Root's password

| Option | Outcome |
|---|---|
| Keep the one that fits the replaced catalogue | An empty catalogue has the first password, and a disk that was put back has an old one |
| Also heed `rucio.cfg`, and the backup's record of changes | Built for 0.5. It missed changes that only the lost disks had, and all of 0.4's |
| A new one only where the replaced catalogue is in doubt | A disk that was put back to a moment after the backup looks sound, so nothing tells the doubtful cases from the others |
| **A new one at every restore, and at each take-over that withdraws the others** | Chosen. It reads no history |

The last had been tried for take-overs and dropped, since losing the one file with the new password would lock everyone out. The wrong guess was that the password had to be kept safe.
Whoever can run a restore has the catalogue's own password, so `kestrel rotate root-password` gives them nothing new, and makes any loss harmless.

A take-over withdraws the password inside the supervisor, which has no terminal, by storing a hash that nothing fits. The command replaces exactly that hash. So a repeat, or a second machine, makes no further one.
With `--trust-survivor` or `--stopped-first` the operator vouches for all passwords, and root's stays.

**Cost.** After each restore, other copies of `rucio.cfg` need the new password, and programs that sign in as root a restart.

**What remains.** A catalogue that an operator begins empty has its grid file's first passwords, and root's first, until the restore replaces it. A disk that is put back has the passwords of its time until then too.

**Test.** `test_no_credential_that_was_once_refused_works_again` in `tests/launcher/test_roots_password.py`.

## Locks

| Option | Outcome |
|---|---|
| Record who locked the rule | Parts, restores, subscriptions, handovers and the import would all have to keep that, and older locks have no record |
| Only administrators lock | It takes away a guard against one's own slips, for no gain |
| **Anyone locks their own, and only an administrator unlocks** | Chosen: one check, where a rule is changed |

**Cost.** An owner who has locked a rule must ask.
