"""Usage and traffic by day."""
