# A cluster that started before its mounts stayed down after they had come

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** All data servers started on bare mount points, as after a power cut. The mounts came, and the store stayed down.

**Cause.** The redirector had been asked for the marker meanwhile, and remembered that no server had it.

**Fix, cost and test.** Those of [site-made-marker-unseen](site-made-marker-unseen.md). Files that were asked for in that time stay unknown to the redirector until `cms.fxhold` ends. They stay listed for `verify.patience`, which is longer by default.
