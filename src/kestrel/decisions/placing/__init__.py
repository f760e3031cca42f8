"""At which stores a rule's copies belong, and when they move."""
