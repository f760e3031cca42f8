// Waking for each request costs more than serving it. So a process naps, and then serves all that has arrived.

package main

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

const nap = time.Millisecond

// serveBetweenNaps holds the process's only thread while it sleeps. Then it waits for a pipe that is already readable,
// which makes the runtime look at every socket without ever going idle.
func serveBetweenNaps() {
	reading, writing, err := os.Pipe()
	check(err)
	pipe, length, token := must(reading.SyscallConn()), syscall.NsecToTimespec(nap.Nanoseconds()), []byte{0}
	for {
		runtime.Gosched()
		syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
		written := false
		check(pipe.Read(func(uintptr) (done bool) {
			if done, written = written, true; !done {
				must(writing.Write(token))
			}
			return done
		}))
		must(reading.Read(token))
	}
}
