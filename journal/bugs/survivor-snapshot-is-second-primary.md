# A survivor's machine that was put back stayed a second primary

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** It needed no standby, and the API turned to it at the next failover. Some 80 acknowledged rules were gone.

**Cause.** Its folder said that the interim was still on, and it asked nobody.

**Fix.** The heir asks before its start, and each second after. If another node is under Patroni, it goes on to the ordinary check of its disk. And a
machine that has met a primary under Patroni uses no interim of that era again.

**Cost.** None measured.

**Test.** `test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`, and
`test_a_machine_that_restarts_goes_back_to_no_earlier_era_or_interim` in `tests/launcher/test_trusting_disks.py`.
