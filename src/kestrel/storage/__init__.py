"""How Kestrel talks to stores: WebDAV, third-party copy, tape and tokens."""
