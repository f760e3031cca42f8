# Subscriptions decide once

## The problem
Five open bugs, and about ten mended ones, had one shape: a subscription judged the past again, with less than it had known.

- A new filter was tried against each waiting match's metadata. Metadata changes, so a match kept up to 20 notes of its values, a change queued the values that it
  replaced, and two migrations guessed the notes of 0.2. A value could still be missed, and a dataset then never got its rule.
- A sentence was parsed again for each batch of matches. So a change of the grammar or of the stores changed a standing order: 0.3 refused 0.2's "for 1.000 days".
  That needed a second grammar (`or_binds_first`), a copy of each removed store in each subscription, and a table of former digests.
- What a match of 0.2 had made was read from the history at each `apply`, and forgotten again.

## The choice
**A match is final.** Metadata is judged when the collection is offered. A new filter drops a waiting match only by what cannot have changed: name, scope, type, and the owner
unless there was a handover. Narrowing by metadata now leaves spare rules, as it always did for the matches that had been served a moment earlier.
Since then, a match [keeps whole states of the metadata](bugs/k39-narrowed-filter-still-gives-rule.md), and is final only if one is unknown.

**A subscription stores a reading of each rule:** its clauses, each with its end as a duration or a date, and its digest. `copies: "*"` is still counted for each rule, as in Rucio.
The same sentence sent again keeps its reading, since clients read a subscription, change one thing and write it all back. It is read anew only if the old reading can make no rule.
Keeping ends by clause showed another fault: one date that had passed stopped the whole sentence, its permanent copies too. Now only that clause ends.

## How the upgrade reads an old sentence
| Option | Why not, or what it costs |
|---|---|
| Import today's parser | It refuses what 0.2 took, and the migration would change with each later grammar |
| Keep a copy of each release's parser | 187, 775 and 824 lines. Each also refuses a sentence that later stores have made unclear, though it was clear when given |
| Reword in SQL, as 0142 did | Some meanings have no wording today, and the next grammar would need it again |
| **One frozen reader with no checks** | 370 lines, in `migrations/frozen/`. Chosen |

The releases differ in what they refuse, and a stored sentence was accepted. So the reader only needs the meanings. Where today's stores leave it open whether clauses
divide a total or add up, they add up. A name that no store has, or ever had on record, cannot be read: the subscription then says so, and its matches wait.
A contract of the import linter keeps every migration from importing today's code.

It was compared with each release's own code on 80,000 made-up sentences, of which 0.1 took 10,598, 0.2 13,378 and 0.3 11,341. I expected the rewording of 0142 to have left
many differences for 0.1. There were two: a first clause that says "another", and a dash before a place. Both are read now. `test_old_sentences.py` runs 6,000 of them.

## What an old match has had
Migration 0482 fills `made` once. A rule counts as made if a live rule or the history shows one with its clauses that lasted as long, or that a person removed or changed.
The history also gives former templates, so going back to one remakes nothing. With no trace of a rule, it counts as made only if the subscription was never changed.
Otherwise `apply` may make a spare one. Comparing clauses alone had been tried, and lost a permanent rule behind one for a day.

## Uploads' rules that stood in
Before 0.3 nothing recorded that an upload's rule stood in for a subscription's, and a "delete after" then erased the data. Each narrower guess had missed a case,
so 0484 marks every upload's rule that can have: on a matched collection, on one that may be older than a subscription's removal, or on one whose match 0.2 may have forgotten.
Collections made under 0.3 are left alone. A "delete after" that had already ended such a rule lapses. Letting it wait instead would need the rule stated again, in SQL, inside the migration.

The cost is that more orders on old data wait, visibly. No exact answer can exist: a subscription that said "one copy at A" and was changed to B leaves, once the history is trimmed,
the same catalogue as one that always said B and was applied again.

## Checked
The seven scripts of earlier finds that involve subscriptions ran unchanged, and none showed its bug. One of them races a call, and in one run lost that race and gave no verdict.
The tests that expected a new filter to drop a match by metadata were replaced by ones that expect it to stand, and to be dropped by name, scope, type and owner.
