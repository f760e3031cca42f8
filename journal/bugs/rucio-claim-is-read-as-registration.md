# A `PUT /replicas` was read as the `POST /replicas` that arrived beside it

**Found by** a model that tested 0.6, with twelve `rucio upload` jobs at once.

**How it showed.** About 2% of the uploads got 500 for their claim, and failed.

**Cause.** `Lists` gathered calls by their path alone, and worked on each list by its first call's route.

**Fix.** They are gathered by method and path. It costs nothing.

**Test.** `tests/api/test_lists.py`, `test_calls_of_one_path_that_arrive_together_each_keep_their_own_method`.
