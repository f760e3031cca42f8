# What only the lost disks knew

**Status:** four limits, each with a narrowing. This is argument, and nothing was timed.

**The problem.** Four bugs were said to have no fix. Each argument was attacked, by looking for some trace of the missing write outside the lost cell.

**The premise.** A write that concerns one cell is acknowledged once that cell's own nodes have it. It waits for no backup, no store and no other cell, so that none of those can stop it.
So a history with such a write, and one without, can leave the same backup, stores and other cells. A restore does the same in both.

| Limit | The two histories | Why one outcome cannot suit both | What is done |
|---|---|---|---|
| [A file's dataset](bugs/k12-recovered-file-loses-its-dataset.md) | A new file stayed in `scratch`, or was moved to `keep` | In `scratch` it is erased in the second. In `keep` it gets rules that the first never gave it | It goes into `SCOPE:recovered.OWNER.DATE` |
| [Metadata](bugs/k13-restored-cell-loses-metadata.md) | A value was changed, or was not | Either value is wrong in one | The collection is listed |
| [An erasure's files](bugs/k72-restored-cell-escapes-erasure.md) | A file got a rule of its own, or did not | Erasing it loses saved data in the first | It is kept, and listed with its owner |
| [Quota](bugs/restored-cell-passes-quota.md) | Of two rules of one size in the lost cell, the one or the other was removed, and its quota spent elsewhere | Ending either takes wanted copies in one history. Keeping both passes the limit | Both stay, and the limit is listed |

## The attacks

| Idea | Outcome |
|---|---|
| Read a file's dataset from its path, or from a tape's folder | It names the first dataset only. Built once, and it erased a file |
| Take the metadata from the parts | They have none. Giving them a copy breaks the premise: built once, and each change then needed all cells |
| Let an erasure stand if it is older than the backup, which shows no saving | The saving may be newer than the backup. An erasure's age says nothing of that |
| See from the allowances that the lost cell gave quota back | That does leave a trace, and was the most promising. It gives the amount, and not the rule. With one rule it would tell, unless files were detached instead |
| Send the ended rules along when quota is given back | Detachments, changed terms and expiries free quota too, so it would be a second log of the cell. It also misses an erasure that the restore must undo |
| Take webhooks' events as a record | They are sent after the answer, to receivers that Kestrel cannot ask |
| Have each commit wait for the backup | It removes the premise, and all four. But the backup's folder could then stop the catalogue, and a dump gains nothing |
| Let the other cells' erasures outlast a lost cell 0 | **This one holds.** The survivors know all that those orders rest on. It is now [a bug of its own](bugs/lost-cell-0-lapses-others-erasures.md) |

**Cost.** A recovered file that its owner attaches elsewhere outlives that dataset's erasure until it is detached from `recovered`, as a spared one does. A restore of some cells reads each account's use once.
A recovery that is killed between registering a page of dark files and gathering them leaves those in no dataset.
