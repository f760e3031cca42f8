"""The commands that reach a cluster through the API, one module per noun."""
