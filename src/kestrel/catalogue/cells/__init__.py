"""What keeps the grid the same in all cells of a catalogue. See docs/cells.md."""
