"""What grows with the number of stores, and what happens when the catalogue outgrows its memory."""
