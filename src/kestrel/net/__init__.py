"""HTTP/1.1 for the API, the storage driver and the stand-ins, and the event loop under them."""
