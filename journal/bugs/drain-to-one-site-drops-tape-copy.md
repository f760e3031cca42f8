# A drain of a disk and a tape leaves rules on two disks

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Rules kept two copies at `D|T`. Both were drained to `D2|D3|T2`, of which D2 and T2 share a site. A quarter ended at the two disks, and their tape copies were deleted. So did some if one of two new tapes lacked quota. By reading, later data of such a rule could get two disks too.

**Cause.** The placer picked one tape and one disk beforehand, and only ranked the others lower. The search for different sites, or for quota, then took the next store of either medium.

**Fix.** The ranking knows nothing of media. One check, `Placer._media_fit`, judges each set of stores within the search. Heirs never give a clause more copies on disk than it names disks. A choice that changes a copy's medium is made again with so many disks and tapes as it gives up, and that one wins unless it needs a shunned store, another rule's, or more heirs.

**Cost.** A rule whose tape has no heir that it can pay for is stuck, and keeps its old copy. A unit that moves may be placed twice.

**Not chosen.** Excusing the disks that a rule has already. The search for a tight fit passes its own choice off as those, and a rule that lacked quota for the tape lost it again.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_the_wish_for_different_sites_costs_no_tape_copy`, and the two after it.
