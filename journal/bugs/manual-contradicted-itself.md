# The manual had untrue statements, and pages that contradicted each other

**Found by** an independent test of the manual, and an independent list of the promises, each by a model.

**How it showed.** The README's trial went to the real cluster for someone who had logged in. The guide's first rule was the twin of the README's. The runbook for quota added a second limit and left the short one. Refusals of "two copies in Lyon and Tokyo" and "for 1,000 days" did not say how to put them. Some twenty pairs of statements disagreed.

**Cause.** Pages were changed one at a time, and a page's first sentence was often more absolute than its own table.

**Fix.** The README sets `KESTREL_DIR`, the examples and the runbook work, and those refusals give advice. Where two pages disagreed because of a bug, as on merged copies, revocation, a half-cut primary and a paused rule's stops, that bug has its own page. The other pairs now say the same thing.

**Cost.** Four sentences became narrower, to match what another page always said: an undo, a drain or a retirement may pass a limit; a jump of the clock costs a wait some seconds; only a client that numbers its tries cannot override an undo; and at XRootD an upload's URL can spoil its own unlisted upload. The last stays a known issue.

**Test.** `tests/unit/test_typed_sentences.py`, `test_a_refusal_says_how_to_put_it`. The wording has no test.
