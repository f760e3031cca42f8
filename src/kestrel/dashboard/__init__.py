"""The web pages, which use the public API alone."""
