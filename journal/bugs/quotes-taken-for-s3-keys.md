# Quotes in a credentials file became part of the keys

**Found by:** an independent test of S3 stores, by a model

**How it showed:** Quoted values were accepted with their quotes. A comment after a value, lines that end in CR, and UTF-16 were refused for a wrong reason.

**Cause:** `configparser` by default knows neither quotes nor such comments.

**Fix:** Both are dropped, any line ending is read, and another encoding is refused as such.

**Cost:** A secret that begins with `#` or `;` must be quoted.

**Test:** `tests/drivers/test_s3.py`, `test_a_file_of_keys_is_read_as_people_save_it`.
