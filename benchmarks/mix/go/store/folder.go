// System calls on files, made without telling Go's runtime, for the reason that wire's sockets are.

package main

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"mix/must"
)

// A folder is kept open, so that the kernel does not walk to it again for each of its files.
type folder struct {
	name       string
	descriptor uintptr
}

type openFile uintptr

func openFolder(name string) folder {
	must.Do(os.MkdirAll(name, 0o755))
	return folder{name, uintptr(must.Get(syscall.Open(name, syscall.O_DIRECTORY, 0)))}
}

func outcome(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func terminated(text string) unsafe.Pointer { return unsafe.Pointer(unsafe.StringData(text + "\x00")) }

func start(data []byte) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(data)) }

func (f folder) locate(path string) string { return f.name + "/" + path }

// call is for those that take a folder, a path and numbers.
func (f folder) call(number uintptr, path string, first, second uintptr) (int, error) {
	return outcome(syscall.RawSyscall6(number, f.descriptor, uintptr(terminated(path)), first, second, 0, 0))
}

func (f folder) open(path string, flags uintptr) (openFile, error) {
	if path == "" {
		path = "."
	}
	descriptor, err := f.call(syscall.SYS_OPENAT, path, flags, 0o644)
	return openFile(descriptor), err
}

// create makes the file's folders too.
func (f folder) create(path string, flags uintptr) (openFile, error) {
	flags |= syscall.O_WRONLY | syscall.O_CREAT
	file, err := f.open(path, flags)
	if err != syscall.ENOENT {
		return file, err
	}
	f.makeFolder(filepath.Dir(path)) // If it fails, so does the next call.
	return f.open(path, flags)
}

func (f folder) makeFolder(path string) {
	if _, err := f.call(syscall.SYS_MKDIRAT, path, 0o755, 0); err == syscall.ENOENT && path != "." {
		f.makeFolder(filepath.Dir(path))
		f.call(syscall.SYS_MKDIRAT, path, 0o755, 0)
	}
}

func (f folder) has(path string) bool {
	_, err := f.call(syscall.SYS_FACCESSAT, path, 0, 0)
	return err == nil
}

func (f folder) unlink(path string) error {
	_, err := f.call(syscall.SYS_UNLINKAT, path, 0, 0)
	return err
}

func (f folder) readLink(path string, into []byte) (int, error) {
	return outcome(syscall.RawSyscall6(syscall.SYS_READLINKAT, f.descriptor, uintptr(terminated(path)), uintptr(start(into)), uintptr(len(into)), 0, 0))
}

func (f openFile) close() { syscall.RawSyscall(syscall.SYS_CLOSE, uintptr(f), 0, 0) }

func (f openFile) status() (status syscall.Stat_t) {
	must.Get(outcome(syscall.RawSyscall(syscall.SYS_FSTAT, uintptr(f), uintptr(unsafe.Pointer(&status)), 0)))
	return status
}

func (f openFile) readAt(into []byte, offset int64) error {
	count, err := outcome(syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(f), uintptr(start(into)), uintptr(len(into)), uintptr(offset), 0, 0))
	if err == nil && count < len(into) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (f openFile) write(data []byte) (err error) {
	for count := 0; err == nil && len(data) > 0; data = data[count:] {
		count, err = outcome(syscall.RawSyscall(syscall.SYS_WRITE, uintptr(f), uintptr(start(data)), uintptr(len(data))))
	}
	return err
}

// attribute gets or sets it, as the call's `number` says.
func (f openFile) attribute(number uintptr, name string, value []byte) (int, error) {
	return outcome(syscall.RawSyscall6(number, uintptr(f), uintptr(terminated(name)), uintptr(start(value)), uintptr(len(value)), 0, 0))
}
