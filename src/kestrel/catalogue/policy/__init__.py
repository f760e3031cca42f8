"""Rules, the locks that they make, and the quota that they use."""
