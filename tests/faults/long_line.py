"""Makes the devices line0 and line1, and passes frames between them, so many seconds late, until its input ends."""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

_SET_DEVICE, _BARE_FRAMES = 0x400454CA, 0x1002


def relay(delay):
    ends, on_the_way = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)], deque()
    for number, end in enumerate(ends):
        fcntl.ioctl(end, _SET_DEVICE, struct.pack("16sH", b"line%d" % number, _BARE_FRAMES))
    print(flush=True)
    while True:
        wait = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else None
        if sys.stdin in select.select([*ends, sys.stdin], [], [], wait)[0]:
            return
        for end, other in (ends, ends[::-1]):
            with suppress(OSError):
                while True:
                    on_the_way.append((time.monotonic() + delay, other, os.read(end, 65536)))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(*on_the_way.popleft()[1:])


if __name__ == "__main__":
    relay(float(sys.argv[1]))
