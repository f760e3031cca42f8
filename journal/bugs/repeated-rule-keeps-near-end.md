# A repeated `rule add --lifetime --wait` succeeds and keeps the old end

**Found by** an independent test of the manual, by a model.

**How it showed.** A later job ran `rule add --lifetime 14d --wait` for its input. It exited with 0, though the rule of an earlier job was about to end.

**Cause.** With `--wait` the same request counts as a repeat after a timeout, however late it comes.

**Fix.** The refusal of the duplicate carries the lifetime that was asked for, and the command extends the rule to it. It never shortens one, and leaves an end that is a date. A late repeat of a sentence whose clauses end apart is refused as a duplicate.

**Cost.** A retry after a timeout moves the end by the time between the tries, also that of a "delete after".

**Test.** `tests/cli/test_commands.py`: `test_a_repeated_rule_lasts_as_long_as_the_repeat_asks_and_is_never_cut`.
