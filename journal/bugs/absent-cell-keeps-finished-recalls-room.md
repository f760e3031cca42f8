# Finished recalls kept their room while an unrelated cell was away

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** With a cell stopped that had none of the data, the third recall to an empty disk never began.

**Cause.** While any cell was silent, no row of a line could shrink or end.

**Fix.** Each row notes the cells in which its dataset lacked files. It keeps its last figures only while one of those is silent.

**Test.** `test_a_silent_cell_keeps_room_only_for_recalls_of_its_own_files` in `tests/cells/test_room.py`.
