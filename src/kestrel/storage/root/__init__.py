"""XRootD's own protocol, for the one thing that its WebDAV cannot do: to sync a file."""
