# A range from a store that ignores `Range` had no check of size

**Found by:** a model that tested 0.6

**How it showed:** It returned the bytes of another file that lay at the path.

**Cause:** The size was taken only from a 206.

**Fix:** A 200 is checked by its `Content-Length`. If an answer states no size, the file's last byte is asked for first.

**Cost:** Two more requests, once for each URL of a store that states no size. If it also ignores `Range`, one of them reads the whole file.

**Test:** `tests/cli/test_reading_parts.py`, `test_no_byte_is_taken_from_a_file_of_another_size`.
