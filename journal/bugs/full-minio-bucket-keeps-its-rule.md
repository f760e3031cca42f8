# A MinIO bucket that is over its quota is not known to be full, so its rule stays stuck although it allows a store with room

**Known issue (broken promise).** A MinIO bucket that is over its quota is not known to be full, so its rule stays stuck although it allows a store with room.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** a rule for `CLOUD|B` has chosen CLOUD, a real MinIO of January 2025. The bucket gets a hard quota, and three larger files join the dataset. After 90 s and 8 attempts the rule is `STUCK` on "400 XMinioAdminBucketQuotaExceeded". It was not watched until `transfer.relocate_after`.

**Cause.** `_BY_CODE` in `storage/s3/calls.py` knows only `QuotaExceeded` and `InsufficientCapacity`, and a 400 is `Failure.OTHER`. Version 0.6 mended the same mistake for dCache and EOS, by `says_full`, which the S3 driver does not use.

**Test.** `tests/known/outside/full-minio-bucket-keeps-its-rule.py`, which `make known` runs.
