"""Who pays for which bytes, and how much an account may ask."""
