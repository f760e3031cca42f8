"""The driver for stores that speak WebDAV: XRootD, dCache, EOS, StoRM and the stand-ins."""
