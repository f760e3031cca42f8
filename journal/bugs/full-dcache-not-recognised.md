# A full dCache was not recognised as full

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** A rule that could have moved elsewhere was stuck. `kestrel upload` showed a refusal's status and not its words.

**Cause:** dCache's words were missing from the list, which was also applied only to a status of 500, and never to a PUT.

**Fix:** One list serves every refusal of a write. The client shows the store's words, without tokens.

**Cost:** A store that finds other words is still not recognised.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_a_store_is_known_to_be_full_in_any_of_its_words` and `test_an_uploader_is_told_what_the_store_said`.
