# One large event jammed a webhook

**Found by** an independent test of access, by a model.

**How it showed.** A change of two very long expressions made a request of 78 kB. A receiver that relied on the 64 kB refused it for ever.

**Cause.** Bodies were split only between events, and a detail has no bound.

**Fix.** The sender cuts a detail that would not fit. That covers every kind of event, and those that wait already.

**Cost.** Such a detail is whole only in the feed.

**Test.** `tests/catalogue/test_webhooks.py`: `test_one_large_event_fits_a_body`.
