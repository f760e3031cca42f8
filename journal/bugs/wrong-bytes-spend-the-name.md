# A large upload with the wrong checksum spent its name

**Fixed.** If no store ever showed the right bytes, the owner may send others, also once the file is listed as lost, unless a dataset was closed on it. Tests: `test_a_writers_word_does_not_make_other_bytes_keep_the_name`, `test_the_owner_may_replace_a_lost_file_that_no_store_has_ever_shown`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** A file of over 100 MB changed after `rucio upload` had summed it. The upload failed, rightly, but became a lost file with the old
checksum, in its dataset. Nobody had such bytes, and no others could be sent under that name.

**Cause:** Such a claim is left to the verifier, and so is pending. The [writer's word](upload-lost-before-any-copy.md) that its PUT had succeeded made the same
record as Kestrel's own sight of the right checksum, and any later fault then counted as a loss.

**Fix:** The record says which of the two it is. A writer's word shows that bytes arrived, and not which. So an upload that was never seen right, and has its
full size or more but is wrong, fails and frees its name, whoever looks and however late the store answers.

**Cost:** A column. If a store is silent from the claim on, and a power cut then leaves other bytes of the full size and a checksum to match them, the upload
fails and is not listed as lost. Its client was never told that it was safe.

**What is left:** If the store is silent at the claim, and the upload is then missing or too short, that looks the same whether the store lost bytes or the
file had shrunk before it was sent. It becomes a lost file, and keeps its name for the content that was announced. Giving it up would take files that
a store has lost out of their datasets in silence. Letting the owner replace such a lost file was not tried.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_writers_word_does_not_make_other_bytes_keep_the_name`. It failed without the fix.
Its last case shows what is left, as an expected failure.
