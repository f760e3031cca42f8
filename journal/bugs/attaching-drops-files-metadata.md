# Attaching with a store dropped the keys of a file that was attached already

**Found by** a model that tested 0.6.

**How it showed.** The call succeeded, and the file had none of its `meta`.

**Cause.** Such a file was left out of the registration. One refused file also left the others without their keys, and of a file that was named twice only the last `meta` counted.

**Fix.** No file is left out, and the keys are set for each that was not refused.

**Cost.** See [one end for registrations](../registrations-end-alike.md).

**Test.** `tests/rucio/test_registering_alike.py`.
