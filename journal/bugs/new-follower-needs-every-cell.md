# `kestrel events --follow` cannot begin without a cursor while a cell is away

**Known issue (stuck or slow).** While a cell is away, `kestrel events --follow` without a cursor exits with 75.

**Open.**

**Found by** a model that read the changelog against version 0.4.

**How it shows.** The command exits with 75. Version 0.4 waited for the cell, and [skipped the others' events](events-command-gives-nothing-while-cell-is-away.md) of that time without a word.

**Cause.** `now` is a position in each cell's feed, and only that cell knows its own.

**Weighed.** The cursor could hold a time for the absent cell, to be turned into a position on its return. But the feed is ordered by transaction. The events of a stranded branch join it late, with their old times, so a search by time could skip events. That is worse than a refusal.

**Test.** `tests/cli/test_events_in_an_outage.py`, `test_a_follower_can_begin_while_a_cell_is_away`, which is expected to fail.
