# A switch-over while Patroni was paused stopped the catalogue

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** The primary stopped, nobody took over, and the command said that it "leads again".

**Cause.** The hand-over did not look at the pause, and took a new lease for a primary that commits.

**Fix.** The command and the hand-over itself refuse while Patroni is paused. Success is a commit. A restart no longer stops a primary that has not handed over.

**Cost.** A pause that is given during the hand-over still stops the promotion, until it is lifted.

**Test.** `tests/launcher/test_callers.py`: `test_a_primary_keeps_its_role_while_patroni_is_paused`.
