"""One catalogue's PostgreSQL servers, and what the launcher puts into them."""
