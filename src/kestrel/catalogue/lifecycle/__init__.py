"""What happens to files: they are uploaded or registered, gathered in collections, copied, lost and deleted."""
