package wire

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// A socket makes its system calls, which never block, without telling Go's runtime. Telling it wakes a watchdog
// thread, which took over a tenth of the CPU. One goroutine uses it at a time.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	attempt func(descriptor uintptr) (done bool)
	call    uintptr
	data    []byte
	count   uintptr
	errno   syscall.Errno
}

func newSocket(tcp net.Conn) *socket {
	s := &socket{Conn: tcp}
	s.raw, _ = tcp.(*net.TCPConn).SyscallConn()
	s.attempt = func(descriptor uintptr) bool {
		s.count, _, s.errno = syscall.RawSyscall(s.call, descriptor, uintptr(unsafe.Pointer(&s.data[0])), uintptr(len(s.data)))
		return s.errno != syscall.EAGAIN
	}
	return s
}

func (s *socket) transfer(call uintptr, when func(func(uintptr) bool) error, data []byte) (int, error) {
	s.call, s.data = call, data
	switch err := when(s.attempt); {
	case err != nil:
		return 0, err
	case s.errno != 0:
		return 0, s.errno
	case s.count == 0:
		return 0, io.EOF
	}
	return int(s.count), nil
}

func (s *socket) Read(into []byte) (int, error) {
	return s.transfer(syscall.SYS_READ, s.raw.Read, into)
}

func (s *socket) Write(data []byte) (written int, err error) {
	for count := 0; err == nil && written < len(data); written += count {
		count, err = s.transfer(syscall.SYS_WRITE, s.raw.Write, data[written:])
	}
	return written, err
}

// established asks the kernel, since nothing reads an idle connection and would see the other side close it.
func (s *socket) established() bool {
	const tcpEstablished = 1
	var state byte // The first of the TCP_INFO.
	s.raw.Control(func(descriptor uintptr) {
		size := uint32(1)
		syscall.RawSyscall6(syscall.SYS_GETSOCKOPT, descriptor, syscall.IPPROTO_TCP, syscall.TCP_INFO,
			uintptr(unsafe.Pointer(&state)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return state == tcpEstablished
}
