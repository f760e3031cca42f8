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

## Sign-ins with no date

Without `auth_time`, a thief's renewed token has the same claims as the owner's new one. Whatever lets the one in lets the other in.

| Option | Outcome |
|---|---|
| Decide for each kind of revocation whether it keeps such tokens out | Built for 0.5, with a trigger for the end of a suspension. Removals and issuers were missed |
| Accept only tokens that Kestrel has itself fetched since | Each renewal would be a write, and a robot that gets its tokens elsewhere would stay out for good |
| **Every revocation keeps them out until it is lifted** | Chosen. One column, `lifted`, which any revocation clears and only a lift sets. The trigger is gone |

A lift for an account covers only its present members, or it would clear the way for someone who is entered later. It passes over anyone who is still shut out through another account.
The upgrade counts as lifted just those revocations that kept nobody out any more, so that it locks no administrator out.

**Cost.** One more command at such issuers, also after a restore or a take-over that switched the issuer off.

**What remains.** After a lift, a stolen login that was not ended at the issuer works. The command says so, and asks.

**Test.** `test_no_undated_sign_in_that_was_refused_works_again_without_a_lift` in `tests/api/test_ways_back_in.py`.
