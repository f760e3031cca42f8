# With several cells, starts that came together got 503

**Found by** running the lists' tests on three cells. No release had it.

**How it showed.** 204 of 450 concurrent starts of uploads were refused. A lone one succeeded, but asked the directory twice.

**Cause.** A listed start came to its cell with a plain mapping. Only the directory's own `Answer` counts as a claim.

**Fix.** Each gets its part of that answer.

**Cost.** None.

**Test.** `tests/cells/test_names_api.py`: `test_usual_calls_do_not_cross_and_share_their_questions_to_the_directory`,
and the crowd of starts in `tests/api/test_lists.py` with `--cells 3`.
