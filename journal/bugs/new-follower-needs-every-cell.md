# `kestrel events --follow` could not begin without a cursor while a cell was away

**Found by** a model that read the changelog against version 0.4.

**How it showed.** The command exited with 75. Version 0.4 waited for the cell, and [skipped the others' events](events-command-gives-nothing-while-cell-is-away.md) of that time without a word.

**Cause.** `now` is a position in each cell's feed, and only that cell knew its own.

**Weighed.** The cursor could hold a time for the absent cell, to be turned into a position on its return. But the feed is ordered by transaction. The events of a stranded branch join it late, with their old times, so a search by time could skip events.

**Fix.** Each steward reads its cell's position every 5 s, and its bulletin in cell 0 has that. It stands in for a cell that is away.

**Cost.** The follower also gets that cell's last seconds of events from before it went. A cell whose steward has never posted a position still gives a 503.

**Test.** `test_a_follower_can_begin_while_a_cell_is_away_and_misses_none_of_its_events` in `tests/cli/test_events_in_an_outage.py`.
