# A copy that a stranger made, and keeps, uses the owner's quota

**Fixed.** It came with [the charge for waits](../paying-for-waits.md), and was in no release.

**Found by** an independent test, by a model.

**How it showed.** Ada keeps a file at A, and has room for one more. Bob has it copied to B, states a rule for C with `--source B`, pauses that, and removes his first rule.
The copy at B stayed, and counted against Ada, whose next upload was refused. Only Bob or an administrator could end the wait.

**Cause.** The owner paid, whoever's rule waited.

**Fix.** If only other accounts' rules wait, the oldest of those accounts becomes the file's keeper. The counters, `kestrel check`, the excuse for a rule's own sources and the listing of held files all follow the keeper already.
Naming the payer from the locks in each of them was the other option. It takes five statements of one rule, and an index from accounts to waiting files that does not exist.

**Cost.** The bill moves at the expirer's next round, and not while deletion is paused. Each move writes the file's row and an event.
The waiting account may pay at a store where it has no limit. So two accounts together can keep a copy past the first one's limit, for as many files as the second has quota to wait for.

**Test.** `tests/catalogue/test_waiting_copies.py`, and the model in `test_payers_model.py`.
