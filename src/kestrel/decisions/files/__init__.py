"""What becomes of a held file, its replicas and its locks."""
