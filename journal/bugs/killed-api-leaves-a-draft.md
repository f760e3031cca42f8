# A killed API process left a draft in `reads/` for good

**Fixed.**

**Found by** killing API processes during failovers, and looking into that folder afterwards.

**Cause.** A note of reads is written as a draft and then renamed. Nobody removed one whose writer died in between. Its reads had not been answered, so no count was wrong.

**Fix.** Whoever next delivers notes removes drafts that are an hour old.

**Test.** `test_the_draft_of_a_note_whose_process_was_killed_is_cleared_away`.
