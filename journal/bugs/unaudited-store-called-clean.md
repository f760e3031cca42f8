# A store with no dump was called clean

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** Its page said that the dumps show nothing that the catalogue lacks.

**Cause.** That was the text for any empty list.

**Fix.** It says that no dump has been judged.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_store_without_a_dump_is_not_called_clean`.
