# A subscription's new words get old heirs

**Found by** a test of [an earlier fix](later-rule-gets-old-heirs.md). No release had it.

**How it shows.** One of two stores in Asia was drained to Europe and removed. An older subscription is then updated to two copies in Asia. Its rules put one in Europe, and say OK.

**Cause.** Its rules had the age of the subscription, whenever their words were given.

**How it ended.** Fixed. Each of its rules keeps the time at which its stores were named. An update that keeps an expression keeps that time.

**Test.** `tests/catalogue/test_subscriptions_and_heirs.py`.
