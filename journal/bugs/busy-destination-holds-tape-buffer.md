# One long copy to a queueing store hid its stall, and a tape store then served nobody else

**Found by:** an independent test of the fixes to the mover, by a model

**How it showed:** A dCache had one long copy running from a disk, and queued all new ones. The files recalled for it filled the tape's
buffer, and another account's 3 files had not come after 180 s.

**Cause:** Stalls were kept by tape store and destination, but timed by the destination alone, and the progress of any copy there cleared
that clock.

**Fix:** Each source has a clock of its own at a destination. The destination's clock counts too, since stalled copies from elsewhere may
hold every slot.

**Cost:** Recalled files that wait over 30 s in a busy destination's queue are released and recalled again, until the longer wait has been
learnt. If copies that do move hold all of Kestrel's own slots there, no recalled file is tried, and the pins stay as at a destination that
trickles.

**Test:** `tests/transfers/test_pins.py`, `test_a_long_copy_from_a_disk_does_not_hide_that_no_recalled_file_gets_on`.
