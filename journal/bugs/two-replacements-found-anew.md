# Two replacement machines founded a new, empty catalogue

**Found by** an independent test of failover, by a model.

**How it showed.** They started before the third, and the running API served their catalogue, in which 20 of 20 rules were
unknown.

**Cause.** Two new etcd members are a majority, and Patroni founds a catalogue whenever etcd knows of none. Nothing recorded which
catalogue a machine had.

**Fix.** Founding takes a note in etcd from each of the three, which a node writes only if it has neither a disk nor a
`catalogue.id`. No node leads while etcd knows of no catalogue, since it may be one that lagged. Every machine records the system
identifier, and its processes refuse another.

**Cost.** Machines that keep their folder for a new catalogue need `catalogue.id` removed. One more statement for each new
connection.

**Test.** `tests/launcher/test_deploy.py`, `test_two_replacements_found_no_catalogue_and_the_third_does_not_guess`. Seen to fail
without the fix. Also `test_belonging.py`. The reproducing script is clean.
