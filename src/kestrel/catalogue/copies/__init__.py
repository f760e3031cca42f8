"""Files and their replicas. Every change goes through `files.hold`."""
