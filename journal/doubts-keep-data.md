# Where the record cannot tell, the data stays

**Status: built.** It covers the mark of an upload's rule, and lifetimes in a repeated import.

## The problem

Twice Kestrel had to know who had said something, and an old version had not stored it.

- A "delete after" ends an upload's rule, and waits for its owner's own. Version 0.4 [marked some owners' rules as uploads'](bugs/old-owners-rule-passes-for-uploads.md).
- An import follows a lifetime that it gave, and leaves one that a person gave. Version 0.4 [could set one without a note](bugs/import-overlooks-lifetime-left-by-04.md), and the expirer [moves dates too](bugs/import-takes-put-off-lifetime-for-a-change.md).

A wrong guess erased data.

## The mark

| Option | Outcome |
|---|---|
| Guess from the history | Built three times, in migrations 1340, 1880 and 2020. Each left a case, and the last case left no trace at all |
| Set `awaits_upload` on every marked rule | Rejected: the next upload to the dataset makes the mark count again |
| `UPDATE rules` | Rejected: it reads every rule while the cluster is down, and a part that is ahead of its home would have to be repaired after a restore |
| Drop the column and add it again | **Chosen.** It reads no rule. Each cell does it for homes and parts alike |

The erasures that have begun remember the rules that they ended, so the migration reads those, and no others. A "delete after" among them loses its giver, and lapses like any order without one.

The plan was to clear the marks everywhere. But a catalogue that 0.5 founded has none in doubt, and its users would lose for nothing. A lone cell can tell that from its table of migrations.
One of several cannot, since a young cell may hold parts of an old one's datasets, and all must do the same. So they all clear.

**Cost.** A "delete after" on data from before the upgrade waits until its owner removes the upload's rule. Its answer and `kestrel erase --list` name that rule.

## Lifetimes

| Option | Outcome |
|---|---|
| Report the difference and change nothing | As in 0.5. The earlier end stayed in force for an operator who passed over the report |
| Store each delay with its order | Not built. It would explain the expirer's moves, and nothing of what 0.4 left |
| The later end holds, and none is the latest | **Chosen.** It needs no knowledge of who changed what |

An end that is still what the import last took follows Rucio both ways, as before. A difference is listed and is no error, since there is nothing left to mend.
Once the import has noted a DID's lifetime, the doubt about 0.4 is over for that DID. So a lifetime that its owner gives again stays.

**Cost.** A repeat undoes a lifetime that was shortened only in Kestrel. After an import by 0.4, it cancels one that only Kestrel has.
