# Sentences: the plain meaning, or a refusal

**Status:** in use. `model/sentences/` reads them, and `tests/unit/test_sentence_meanings.py` holds the verdicts.

## The problem
The first parser accounted for every word, and we took that to mean that it could not misread. It could, because English lets
words reach across clauses. "One on disk for 30 days and one on tape" ended the tape copy. "Another at Lyon" lost "on tape".
"Two on tape, one at CERN and one at FNAL" made four copies. "On disk in Asia or on tape" never used tape. It also refused
72 of 108 sentences in a trial of everyday wordings, among them the experiment's own example.

## What was chosen
Reading has two steps. Each clause is read alone, and then `neighbours.py` asks, for each pair, whether a reader could take one
as borrowing from, dividing up, or reaching back over the other. If so, and the readings differ, the sentence is refused with a
way to say each. Only two such constructions are taken: "another" after a medium and a place, and parts that add up exactly to
the clause before them.

Some verdicts look at the grid, to accept a sentence whose two readings name the same stores ("two on disk in Europe, one in
Asia", where Asia has only disks). The price is that a subscription's sentence can become ambiguous when a store is added. Its
matches then wait with that reason, and nothing is lost.

## What was rejected
- **The nearest clause always wins.** It is simple, but the last release gave "A and B for 30 days" to both clauses, so stored
  subscriptions would have changed their meaning silently. It is refused instead.
- **Telling a part from an addition by whether their stores overlap.** "Two on tape, one at Lyon and one at Tokyo" would then be
  four copies wherever those sites have no tape. Medium and place are compared separately.
- **One meaning for "delete it after 30 days".** At first it always erased, though "it" may be the disk copy. Then it was always refused, and people who
  tried Kestrel kept writing it. Now the pronoun is matched by number with what the sentence has named. It erases only if no copy fits, ends the rule if only the copies do, and is refused if both do.
- **A rule for each lifetime.** Two rules may share a replica, and clauses must not.
- **The end inside the clause's JSON.** Duplicates are told by that text, and a repeated request by its terms, so a time there
  breaks both. The ends are a column beside the clauses. When one comes, the clause is dropped and the rule is placed again.
  What is left may have the text of another rule of the account; it then gains a harmless `&*`, since both must live on.
- **A parser library.** The work is in the verdicts and the messages, not in the grammar.

## How it was tested, and what is weak
The verdicts are model-labelled. After the first table passed, 120 further sentences were written and the readings were looked
over. Two were wrong and are now refused: "two copies anywhere, one on disk and one on tape" gave four copies, and "two on tape;
one on disk, keep for 30 days" ended the tape copies. So more such cases probably exist.

"One on disk and one on tape at different sites" has one clear meaning and is refused, because a rule cannot bind two clauses
to stay apart. Giving the terms such a bond would reopen it.

## Sentences written without the grammar at hand
`tests/unit/test_typed_sentences.py` has 84, model-labelled before their writer read any of it. None was misread, but only 33 of the
46 plain ones were accepted. Openings, "separate", "permanent", "lifetime" and "replicate to" brought that to 41, which is no
longer a blind figure. Another 69, aimed at the grammar after reading it, found two wrong readings: "three on disk and one on tape,
two in Europe and one in Asia" made seven copies, and a lifetime after a second "keep" ended the first clause too. Both are refused.
