# Second reading: the tests that whole recalls and carousels changed

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| `test_nothing_is_recalled_for_a_store_that_has_no_room` | Stricter. It allows no recall, where it expected two, and still demands the error and the rule's end |
| `test_files_go_round_although_a_tape_that_brings_nothing_has_a_link` | Its move from `known` added that the files pass through B. It lost the demand that the link shows as broken, and the limit of 40 s from then. Both are back |
| The simulation's `damage` | As strict for every copy that it could harm before, since only carousels use the store that it leaves out. So no seed rots a tape whose only other copy is a carousel's |

## Rot beside a carousel

That gap was tried by hand, on real processes with one cell and with three. A tape's copy rotted behind its checksum between `ready` and `free`.
The file was mended from the carousel's copy after a report, another rule, a deletion that the copy had witnessed, a second carousel at the same disk, and a restore. So it was when the store showed another size or checksum.
