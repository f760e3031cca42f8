"""The steps of an upload, until it is safe."""
