# A busy store hid another's short power cut

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Three files went to one store while another took 18 a second. After a cut that showed as no outage, the three stayed listed and gave 404.

**Cause.** [The sampler](saved-upload-listed-where-it-was-lost.md) learnt only the latest 20 replicas of all stores together, from the last 50 transactions.

**Fix.** It reads the history since its last round, and learns up to 20 replicas of each store. Each store that has unsettled ones gets an equal share of the looks, and at least one.

**Cost.** Each verifier reads each event once, 5,000 batches a round at most. With over 20 such stores it makes one request to each in 5 s.

**Test.** `test_a_busy_store_hides_no_loss_at_a_quiet_one`, which failed without the fix.
