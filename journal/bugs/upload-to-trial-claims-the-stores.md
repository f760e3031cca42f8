# An upload to a trial restore stopped the real cluster's deletion

**Found by** a model that reviewed the design.

**How it showed.** The manual said to upload and register nothing in a trial, and nothing enforced that.

**Cause.** A first new file was taken as the sign that the restore was no trial.

**Fix.** While another cluster is ready at the backup's URL, the restored one refuses new files and stores until deletion is resumed. It tells itself from another by the time of its restore.

Refusing after every restore until a further command was weighed. It would stop uploads after each real loss, where the old cluster is gone and a claim harms nobody.

**Cost.** A trial that cannot reach the old cluster's API claims the stores as before, which pauses that cluster's deletion and loses nothing.

**Test.** `tests/launcher/test_two_clusters.py`, the first.
