# A cluster that started before its mounts stayed down after they had come

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** All data servers started on bare mount points, as after a power cut. The mounts came, and the store stayed down.

**Cause.** The redirector had been asked for the marker meanwhile, while no server had it. It then held each request for that name beyond the ping's 3 s. Why was not traced.

**Test.** `tests/drivers/test_new_data_server.py`, `test_a_redirector_that_holds_requests_for_the_marker_does_not_hide_the_mount`, with the holding injected. Seen to fail without the fix.

**Fix and cost.** Those of [site-made-marker-unseen](site-made-marker-unseen.md). Files that were asked for in that time stay unknown to the redirector until `cms.fxhold` ends. They stay listed for `verify.patience`, which is longer by default.
