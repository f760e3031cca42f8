# A refused DELETE is sent again, and the store's answer is lost

**Fixed,** before any release had it. No file was at risk.

**Found by** `test_a_delete_held_up_past_its_token_does_not_land`.

**Cause.** [A list](../lists-at-stores.md) handed back any DELETE that was refused, to be sent again alone. If its token had run out by then, the error named neither the store nor what that had said. Each bad token was also shown twice, and dCache counts those against an address.

**Fix.** The list gives the driver the store's answer, which one function judges for both ways. Only a DELETE with no answer, or one that met a busy store, goes again.

**Test.** That one, and `tests/drivers/test_lists.py::test_a_store_that_refuses_a_deletion_is_asked_once_and_quoted`.
