# A take-over did not look again after its question

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** The other two came back while the operator thought it over. It took over all the same, and up to 8 acknowledged rules were given
up.

**Cause.** It asked the others only before the question. And while the heir was on its private port, they could not hear of the take-over.

**Fix.** It examines everything again after the answer, and asks the others once more just before it begins. From then on the heir [answers at
Patroni's port](../waiting-nodes.md), so old nodes stop within a second.

**Cost.** Up to some seconds more, if the lost hosts drop packets.

**Test.** `test_a_take_over_looks_again_after_its_question` and `test_an_old_node_hears_of_a_take_over_from_a_node_that_waits_with_a_copy` in
`tests/launcher/test_trusting_disks.py`.
