# A step of a store's test that could not be tried is no failure

**Status: built.**

## The problem

A store that fails `kestrel store test` gets no new rules. Each step either passed or failed, so whatever kept Kestrel from trying one closed a sound store:
[a tape that mounts slowly](bugs/quick-tape-with-slow-mount-fails-its-test.md), and [a bucket that can take no uploads](bugs/store-test-closes-ceph.md).
And the two kinds of test each had their own code for the peer, [each with its own gap](bugs/store-test-with-s3-peer-always-fails.md).

## The options

| Option | Outcome |
|---|---|
| Wait longer for a mount | Rejected. A real library can queue for hours, and the test is one call |
| Count the step as passed | Rejected. The operator would believe that the tape had been read |
| Count any failure at a file that has left the buffer as untried | Rejected. A tape that refuses every recall would pass |
| A third outcome, only where the test knows why it could not try | **Chosen** |

Two things give that outcome: a recall that the tape has accepted and is still working on, and Kestrel's own refusal to sign an upload's URL.

`storage/trial.py` now has what both tests share. It chooses each copy's driver as the mover does, so a test with a peer tries the way that real copies take.

## What it costs

A store can pass with a step untried. The command shows it as `NOT TESTED` with the reason, and exits with 0. A tape that then cannot be read is found by its first recall.
