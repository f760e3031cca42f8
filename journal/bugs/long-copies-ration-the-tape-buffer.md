# One long copy from a small tape buffer has its destination taken for slow, which then gets one file for each mount while the buffer stands empty

**Known issue (broken promise).** One long copy from a small tape buffer has its destination taken for slow, which then gets one file for each mount while the buffer stands empty.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Two datasets, each of 2 files of 15 s and 98 of 1 s, go to two equal and idle stores. The buffer holds one large file, or 25 small ones. A mount takes 2 s.

**Cause.** `daemons/mover/recalls.py`, `share_buffers`, and `decisions/scheduling/libraries.py`, `Rations`. A file "lingers" from its arrival, also while it is being copied at the source's full speed.
The ration is seven eighths of the *number* of files that are staged at that moment, which is 1 if a large file fills the buffer. It holds for 600 s, also when nobody else waits any more.
`give_back` also calls off running copies that are under half done, and their files are recalled again.

**Test.** `tests/known/transfers/long-copies-ration-the-tape-buffer.py`, which `make known` runs.
