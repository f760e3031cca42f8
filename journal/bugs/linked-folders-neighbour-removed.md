# A node whose data folder is a link removed folders beside the link's target

**Found by** a reading of the code, by a model.

**How it showed.** An operator's `TARGET.old` went when the node's disk was set aside, and `TARGET.new-*` went with each clone.

**Cause.** Kestrel took the names that it uses in a node's own folder for its own beside the target too.

**Fix.** One function, `data_folder.namesake`, names all that lies beside a data folder. Outside `catalogue-N/` every such name begins
with `TARGET.kestrel.`, also if the target is called `postgres`.

**Cost.** None. No release made anything beside a target.

**Test.** `tests/launcher/test_clone.py`, `test_the_neighbours_of_a_folder_that_is_linked_to_are_left_alone`. Seen to fail without the fix.
