"""Reads the outcome of a store's test."""


def problems(checks):
    """By step, of those that were tried."""
    return {check.name: check.problem for check in checks if not check.untried}
