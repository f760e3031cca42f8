# A directory cell was closed while it was read for another

**Fixed.** It was never released.

**Found by** CI, in one seed of the model of directories that go back.

**How it showed.** With two directory cells, a try at vouching failed after 30 s, and did not say that one had gone back. Nothing was lost or answered wrongly.

**Cause.** The directory cells are judged side by side, and each is also a witness for the others. One was closed while another's judgement still read it.

**Fix.** All are judged first. One that has gone back is then judged again and closed. Any other stays unvouched for, and that one's restore finds it. Another process's try can still meet a cell that has just been closed, and is then repeated.

**Test.** `test_two_directory_cells_that_went_back_are_not_closed_while_they_are_read` forces it.
