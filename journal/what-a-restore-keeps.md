# What a restore keeps, and how it knows

**The problem.** Seven bugs had two causes. What a restore carried over and listed was named by hand in three places. And it took each difference from a replaced catalogue for a change, or, if the backup went further, none. The options were weighed by argument; nothing was timed.

| To tell a change from a difference | Verdict |
|---|---|
| Compare with what that catalogue began with | It misses a right that was given again and then taken again, which is the unsafe mistake. A take-over has no such beginning |
| Read the events | They are text, and are trimmed |
| Clear a record of changes at each restore, and work out which catalogues are forks | A take-over after a restore would need two records |
| **Triggers note when each thing last changed, and restores hand the notes on** | Chosen. A catalogue's word counts where its note is later than the backup's. A note only rises, so a clock that goes back hides nothing |

Where a catalogue is missing, or the backup has no notes, a difference still counts as a revocation.

**What is compared** is declared in `schema/fates.toml`, and a test fails for a table or column that is not. The carrying over stays a statement for each kind, since "safer" means something else for each.

**Quotas are listed, and not lowered.** A restore brings back rules that were removed, and states again those of the erasures that it calls off. Under the lower quota those would be refused, and their copies left unprotected.
