# Another account's rule or a drain moved a file to a shorter mark, which erased it

**Found by** a model that tested the record of origins.

**How it showed.** A file was uploaded to a store marked for 365 days. Another account's rule moved it to one marked for 3 s, and it was erased seconds after that rule ended. A drain did the same.

**Cause.** The record says that a file was sent to scratch space, and not to which store.

**Fix.** A file that loses its copy at the store with the longest time counts as not sent, unless its owner's rule has asked for the other store.

**Cost.** Such a file stays until `held erase` takes it.

**Test.** `tests/catalogue/test_scratch.py`, `test_only_its_owner_can_move_a_file_to_a_mark_with_a_shorter_time`.
