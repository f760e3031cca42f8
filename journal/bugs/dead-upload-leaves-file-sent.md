# An upload that died at a marked store makes the file "sent", though it first arrived outside

**Known issue (loss).** If an upload dies at a store of [scratch space](../../docs/erasure.md#scratch-space), is repeated elsewhere, and is drained back while the first is still open, the mark erases the file. The erasure is announced, and can be undone in its window.

**Found by** a model that tested the fixes of scratch space, in 2 of 2 runs with a clean control. By the code, 0.6 erased such files too.

**How it shows.** An upload at BRIEF gets its ticket and sends no byte. It is repeated at unmarked DISK. DISK is drained to BRIEF while the dead upload is still open (`upload.window`, 1 h).

**Cause.** `follow` writes "sent" when the upload starts. The open attempt keeps `was` non-empty, so neither the arrival outside nor the drain's copy resets it, and `strand` does not overwrite.

**Not tried.** In `follow`, write "not sent" when a file's first verified copy is outside the marks. The three bugs of `scratch_origins` share one cause: its row names no store.

**Test.** `tests/known/commands/dead-upload-leaves-file-sent.py`.
