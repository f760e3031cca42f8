# A repeated `rule add --wait` succeeds though its clause is about to end

**Found by** an independent test of the fixes to rules, by a model.

**Harm:** answers wrongly, mildly: by at most an hour.

**Promise:** production.md:57: the repeat "counts its lifetime from now".

**Trigger:** "one copy at B for 40 seconds, one copy at A" is repeated after 25 s. It says that the rule "never ends" and is OK. The copy at B is released about 15 s later.

**Cause:** `catalogue/policy/rules.py:222` uses `ends_before`, which forgives `SAME_END`, and nothing renews a clause. So for a clause of up to an hour the fix does nothing.

**Commit:** b671de12. **613d6dfd:** Yes. Left over by 4a057938. **198365fd:** not run.

**Fix.** The command sends its sentence as `renew`, which moves each clause's end and the rule's in one statement, and never to an earlier time. So a late repeat is no longer refused.
It still is if a clause now ends that the sentence wants for ever. Stating the sentence anew would have cut an end that the owner had put off, and revived a cancelled "delete after".

**Cost.** One more field in `PUT /v1/rules/{id}`.

**Test.** `tests/cli/test_commands.py`: `test_a_repeated_sentence_renews_each_clause_and_cuts_none`.
