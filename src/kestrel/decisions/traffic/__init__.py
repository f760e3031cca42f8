"""Which way bytes travel, and how much each link and store is given."""
