"""A stand-in store: plain files behind WebDAV, with a throttled link and fault switches."""
