# After a start, a large directory takes minutes to be vouched for

**Known issue (stuck or slow).** With several directory cells, a [start](../../docs/running-cells.md#after-the-directory-starts) reads back through each cell's newest names until it has 1,000 for each directory cell. With 115 cells and 9 billion files that took over four minutes, in which no name could be made.

**Found by** the restart in [the run with 9 billion files](../nine-billion.md).

**Cause.** Names that differ only in their last four digits share a directory cell, so a cell's newest 10,000 names may all be another's. `setbacks.traces` fetches and hashes them all in Python, once for each directory cell.
And the `kestrel up` of each directory machine does that for all directory cells. A profile of one showed just this.

**Not fixed.** One reading of a cell could serve all directory cells, and one process could do it. To bound it, each cell would note its newest claim for each directory cell, as it does for paths.

**Test.** `test_one_reading_of_a_cells_names_serves_all_directory_cells` is expected to fail.
