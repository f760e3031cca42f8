# Webhooks still fell silent if the move by pg_dump came before the upgrade

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** A catalogue that had never been watched, as 0.5 leaves it, was loaded into a younger server. After `kestrel up` its webhook got nothing.

**Cause.** Transaction ids in the future were looked for only at a start that followed a watched one.

**Fix.** They are also looked for when the watch begins.

**Test.** `tests/launcher/test_own_server.py`, `test_webhooks_and_the_feed_go_on_after_pg_dump_into_a_younger_server[made by 0.5]`.
