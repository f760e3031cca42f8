"""What follows a restore: the comparison with the catalogue that it replaced."""
