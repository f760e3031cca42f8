# A change names the state that its preview saw

## The problem
[A preview can be out of date](bugs/outdated-preview-acts.md) by the time that its button is pressed, or its question answered.

## Options
| Option | Verdict |
|---|---|
| Preview again on pressing, and compare in the client | The gap is shorter, and still there |
| Send the rule's `updated_at` | It misses an erasure that somebody orders on the data |
| Compare the dry run's whole answer | Its dates and its bytes to move change by themselves |
| A digest of what people have stated, checked in the change's transaction | Chosen |

The digest is taken before anything is shown, so a change between the two is refused and not hidden.

`kestrel rule update --lifetime` decides from what it sees whether to ask at all. So it names the state even if it asks nothing, and then looks again by itself.

## What names no state
`apply`, `audit approve`, `audit write-off` and `campaign add` already send what was agreed to. `dataset lifetime`, `audit accept` and `audit declare-lost --all` show no state in their questions.
Other accounts' rules are not in a rule's digest, since its previews promise nothing about them.
