# A restore revived an order whose giver had been suspended and let in again

**Found by** reading the code beside a bug of the same kind, by a model.

**How it showed.** If the expirer had not looked in between, as while deletion is paused, the restored catalogue erased the file.

**Cause.** Orders in the replaced catalogue were judged with all the rights that their givers could have had, and a "delete after" as if it
were given at its expiry.

**Fix.** Those that have no force there are left out, and so are called off in the restored catalogue.

**Cost.** None.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_a_restore_revives_no_order_whose_lapse_the_expirer_had_yet_to_see`. It failed
without the fix.
