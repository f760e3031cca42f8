"""Which calls are let in, in what order, and how the others are refused."""
