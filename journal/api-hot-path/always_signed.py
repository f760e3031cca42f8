"""Every URL in a look-up is signed, whether or not that was asked for."""

from kestrel.api.reads import sources

real = sources.Chooser.__init__


def signing(self, *arguments, **options):
    real(self, *arguments, **options | {"signed_for": 3600})


sources.Chooser.__init__ = signing
