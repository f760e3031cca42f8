# What a client wrote is only ever a source

Rucio's `--no-register` reports success after its write, and makes the same calls as an upload that then breaks off.
So the paths of a failed upload by that client become rows of `early_paths`, which last as long as the bytes.
