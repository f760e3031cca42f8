"""Accounts, signing in, scopes and quotas."""
