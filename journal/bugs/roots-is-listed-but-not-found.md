# A store listed a `roots` protocol that no look-up found

**Found by:** an independent test of the fixes to storage and clients, by a model.

**How it showed:** At a store with a `root://` address, `list_replicas(schemes=["roots"])` and `rucio download --protocol roots` found nothing. Signing a `roots://` URL again gave an https one.

**Cause:** [An earlier fix](token-and-bytes-without-tls.md) added the scheme to the store's protocols, but look-ups read only its stated addresses.

**Fix:** Both use `read_urls.in_use`. A door that is asked for in both schemes is still listed once.

**Cost:** None known.

**Test:** `tests/unit/test_read_urls.py`, `test_a_door_is_found_once_by_the_scheme_of_its_signed_urls`.
