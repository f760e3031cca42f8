"""The steps of `rules.add`: read all that a batch of new rules needs, plan each in turn, and write them."""
