"""Accounts, and who may act as them."""
