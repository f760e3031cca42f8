# "Copy it to Lyon and delete it after 14 days" erased the data everywhere

**Fixed.**

**Found by** a model that typed sentences with pronouns.

**Cause.** A pronoun was matched only with copies that had been counted, not with the one that a verb makes. Likewise "keep it on tape, one copy on disk, expiring in 14 days" ended the tape copy.

**Fix.** Refused are: "delete it" after "copy", "replicate" or "archive"; "it" after several clauses; and a closing "kept" or "expiring" after clauses that differ in medium or form.

**Test.** `REFUSED` in `tests/unit/test_typed_sentences.py`.
