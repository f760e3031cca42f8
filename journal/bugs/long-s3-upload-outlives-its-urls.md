# At S3, a file of over 5 GiB can never be uploaded if sending it takes longer than `upload.window`, because the URLs of its later parts have expired

**Known issue (broken promise).** At S3, a file of over 5 GiB can never be uploaded if sending it takes longer than `upload.window`, because the URLs of its later parts have expired.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** `kestrel upload` of 5 GiB and 1,000 bytes to SeaweedFS 4.18. A part that begins after the window gets 403.

**Cause.** `api/routes/copies/uploads.py`, `signed_for_writing`, signs all parts until `keep_until`, which is the start and `upload.window`. That suits one PUT, whose token is checked only as it begins.
But the parts are sent one after another (`client/upload.py`, `Upload._write`), and the client cannot get new URLs for an attempt that is open. `uploading.deadline` gives the attempt itself a second more for each MB.
Each failed try also leaves its parts at the store, and keeps its room, until that deadline (inferred).

**Test.** `tests/known/uploads/long-s3-upload-outlives-its-urls.py`, which `make known` runs.
