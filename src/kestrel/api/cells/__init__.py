"""Takes calls to their cells."""
