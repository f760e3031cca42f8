# Guard copies went to any site, and nobody was asked

**Found by** a model that reviewed the design.

**How it showed.** By default any disk could get a copy of any upload.

**Cause.** `upload.guard_stores` is `*`, since uploads wait without guard copies.

**Fix.** `kestrel deploy` of a new cluster with several real stores refuses until the setting is stated.

**Cost.** A cluster that begins with one store and adds more later, or that `kestrel up` makes, is not asked.

**Test.** `tests/launcher/test_deploy.py`, `test_a_new_cluster_with_several_real_stores_must_say_where_guard_copies_may_go`.
