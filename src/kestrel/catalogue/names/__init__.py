"""Names: datasets, containers, what they hold, and their metadata."""
