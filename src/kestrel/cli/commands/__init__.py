"""`kestrel NOUN` loads NOUN.py and every NOUN_*.py in this package, and nothing else."""
