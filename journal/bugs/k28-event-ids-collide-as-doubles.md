# Above cell 32, JavaScript took two events for one

**Found by** the writers of the cells, and shown by a model's independent test.

**How it showed.** Ten ids of cell 33 were five numbers when read as doubles.

**Cause.** Cell 33's ids begin at 2^53.

**Fix.** An id that a double cannot hold is given as text.

**Cost.** A reader of a cluster with over 33 cells must take both forms.

**Test.** `tests/catalogue/test_webhooks.py`: `test_ids_stay_apart_for_a_receiver_that_reads_numbers_as_doubles`.

**Tried or weighed.** Fewer bits for each cell would give new events the ids that receivers have had. Text for all would break every reader.
