# An upgrade called itself done after one machine

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** It finalised while two catalogue machines still ran 0.5.

**Cause.** It asked only the API's processes and the daemons.

**Fix.** Each machine records the release of its supervisor and processes. One that has recorded none is older.

**Cost.** A retired machine holds up the last step for a day.

**Test.** `tests/launcher/test_upgrade_as_shipped.py`.
