// A store's files, laid out as kestrel.standin.disk does. It makes bare system calls: os.File adds several to each.

package main

import (
	"encoding/binary"
	"hash/adler32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"mix/synthetic"
)

const attribute = "user.kestrel.adler32"

type disk struct {
	storeSpec
	log eventLog
}

type found struct {
	size, mtime int64
	folder      bool
	background  []byte // The bytes of a background file,
	adler32     uint32 // and their checksum.
}

func openDisk(of storeSpec) *disk {
	check(os.MkdirAll(of.Root, 0o755))
	check(os.MkdirAll(of.State, 0o755))
	return &disk{of, openLog(of.State)}
}

func (d *disk) locate(path string) string    { return d.Root + "/" + path }
func (d *disk) tombstone(path string) string { return d.State + "/deleted/" + path }

func (d *disk) find(path string) (found, error) {
	var status syscall.Stat_t
	err := syscall.Stat(d.locate(path), &status)
	if err != syscall.ENOENT && err != syscall.ENOTDIR {
		return found{size: status.Size, mtime: status.Mtim.Nano(), folder: status.Mode&syscall.S_IFMT == syscall.S_IFDIR}, err
	}
	name, is := synthetic.NameIn(path)
	if !is || !d.Synthetic || syscall.Access(d.tombstone(path), 0) == nil {
		return found{}, syscall.ENOENT
	}
	data, sum := synthetic.File(name)
	return found{size: int64(len(data)), background: data, adler32: sum}, nil
}

func (d *disk) read(path string, file found, first, size int64) ([]byte, error) {
	if file.background != nil {
		return file.background[first:][:size], nil
	}
	descriptor, err := syscall.Open(d.locate(path), syscall.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(descriptor)
	data := make([]byte, size)
	count, err := syscall.Pread(descriptor, data, first)
	if err == nil && count < len(data) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// cachedAdler32 does not see damage that keeps the mtime.
func (d *disk) cachedAdler32(path string, file found) (uint32, bool) {
	if file.background != nil {
		return file.adler32, true
	}
	var cached [20]byte
	count, _ := syscall.Getxattr(d.locate(path), attribute, cached[:])
	mtime, size := int64(binary.LittleEndian.Uint64(cached[:])), int64(binary.LittleEndian.Uint64(cached[8:]))
	return binary.LittleEndian.Uint32(cached[16:]), count == len(cached) && mtime == file.mtime && file.size <= size
}

func (d *disk) cacheAdler32(path string, mtime int64, of facts) {
	cached := binary.LittleEndian.AppendUint64(make([]byte, 0, 20), uint64(mtime))
	cached = binary.LittleEndian.AppendUint64(cached, uint64(of.size))
	// On a file system without attributes, each request sums the file.
	syscall.Setxattr(d.locate(path), attribute, binary.LittleEndian.AppendUint32(cached, of.adler32), 0)
}

func (d *disk) adler32(path string, file found) (uint32, error) {
	if sum, cached := d.cachedAdler32(path, file); cached {
		return sum, nil
	}
	data, err := d.read(path, file, 0, file.size)
	if err != nil {
		return 0, err
	}
	sum := adler32.Checksum(data)
	d.cacheAdler32(path, file.mtime, facts{file.size, sum})
	return sum, nil
}

// write makes the file under its final name and only then gets its bytes, as real stores do. A failure leaves nothing.
func (d *disk) write(op, path string, overwrite bool, content func() ([]byte, error)) error {
	flags := syscall.O_EXCL
	if overwrite {
		flags = syscall.O_TRUNC
	}
	descriptor, err := create(d.locate(path), flags)
	if err == syscall.EEXIST {
		d.log.record(op, path, "exists", nil)
	}
	if err != nil {
		return err
	}
	defer syscall.Close(descriptor)
	data, err := content()
	for rest, count := data, 0; err == nil && len(rest) > 0; rest = rest[max(count, 0):] {
		count, err = syscall.Write(descriptor, rest)
	}
	var status syscall.Stat_t
	check(syscall.Fstat(descriptor, &status))
	written, outcome := facts{status.Size, adler32.Checksum(data)}, "failed"
	switch {
	case status.Nlink == 0: // Once deleted, the name may be another's.
	case err != nil:
		syscall.Unlink(d.locate(path))
	default:
		outcome = "ok"
		d.cacheAdler32(path, status.Mtim.Nano(), written)
	}
	d.log.record(op, path, outcome, &written)
	return err
}

func (d *disk) delete(path string) error {
	file, err := d.find(path)
	if err == syscall.ENOENT {
		d.log.record("delete", path, "missing", nil)
	}
	if err != nil {
		return err
	}
	if file.folder {
		return syscall.Rmdir(d.locate(path))
	}
	sum, _ := d.adler32(path, file)
	d.log.record("delete", path, "ok", &facts{file.size, sum}) // First, so that not even a kill can hide a deletion.
	if _, is := synthetic.NameIn(path); is && d.Synthetic {
		descriptor, err := create(d.tombstone(path), 0)
		if err != nil {
			return err
		}
		syscall.Close(descriptor)
	}
	if file.background != nil {
		return nil
	}
	return syscall.Unlink(d.locate(path))
}

func create(file string, flags int) (int, error) {
	flags |= syscall.O_WRONLY | syscall.O_CREAT
	descriptor, err := syscall.Open(file, flags, 0o644)
	if err != syscall.ENOENT {
		return descriptor, err
	}
	if syscall.Mkdir(filepath.Dir(file), 0o755) == syscall.ENOENT {
		os.MkdirAll(filepath.Dir(file), 0o755) // If it fails, so does the next call.
	}
	return syscall.Open(file, flags, 0o644)
}
