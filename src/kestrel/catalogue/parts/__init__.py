"""Collections that have files in several cells: the home decides, and the parts follow. See docs/cells.md."""
