# Searches by Rucio's own columns found nothing, and an attachment ignored a wrong checksum

**Found by:** an independent test of the clients, by a model

**How it showed:** `closed_at.gte` gave an empty list, and a file was attached as one of another size.

**Cause:** Such columns were taken for free keys, and a member's other fields were dropped.

**Fix:** A search by such a column is refused unless some data has that key. A member's size and checksums are compared. `%` in a
name and wildcards in a rule listing's scope work as in Rucio. `events` in a file listing is still always null, and `get_did` has
no `expired_at`.

**Cost:** One more read for an attachment that gives sizes or checksums.

**Test:** `tests/api/test_true_answers.py`, `test_a_file_is_not_attached_as_one_of_another_size_or_checksum`. It failed without
the fix. The reproducing script now exits with 0.
