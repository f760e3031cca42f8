# A pause promised quiet too early after `deletion.token_life` was lowered

**Found by** a model that read the code.

**How it showed.** Its `quiet_at` came before the end of tokens that had been signed.

**Cause.** It went by the present setting. So did the wait after a restore, the bar on adopting a path that was just deleted, and the
trimming of its event.

**Fix.** Lowering the setting notes the old value until its last token has ended, and all four ask for the longest.

**Cost.** For that long, a pause may name a later time than it need.

**Test.** `tests/catalogue/test_pausing.py`, `test_a_pause_allows_for_the_tokens_that_were_signed_before_their_life_was_shortened`. It
failed without the fix.
