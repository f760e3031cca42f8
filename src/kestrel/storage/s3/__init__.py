"""The driver for S3 stores. See journal/s3-stores.md."""
