"""XRootD's own protocol, for what its WebDAV cannot do: to sync a file, and to say whether root:// needs TLS."""
