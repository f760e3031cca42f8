// A store's files, laid out as kestrel.standin.disk does.

package main

import (
	"encoding/binary"
	"hash/adler32"
	"slices"
	"syscall"

	"mix/synthetic"
)

const attribute, tombstones = "user.kestrel.adler32", "deleted/"

type disk struct {
	storeSpec
	root, state folder
	log         eventLog
}

// What is found stays open until it is closed.
type found struct {
	file        openFile
	size, mtime int64
	folder      bool
	background  []byte // The bytes of a background file,
	sum         uint32 // and their checksum.
}

func openDisk(of storeSpec) *disk {
	root, state := openFolder(of.Root), openFolder(of.State)
	return &disk{of, root, state, openLog(state)}
}

func (d *disk) find(path string) (found, error) {
	file, err := d.root.open(path, syscall.O_RDONLY|syscall.O_NONBLOCK)
	if err == nil {
		status := file.status()
		return found{file: file, size: status.Size, mtime: status.Mtim.Nano(), folder: status.Mode&syscall.S_IFMT == syscall.S_IFDIR}, nil
	} else if err != syscall.ENOENT && err != syscall.ENOTDIR {
		return found{}, err
	}
	name, is := synthetic.NameIn(path)
	if !is || !d.Synthetic || d.state.has(tombstones+path) {
		return found{}, syscall.ENOENT
	}
	data, sum := synthetic.File(name)
	return found{size: int64(len(data)), background: data, sum: sum}, nil
}

func (f found) close() {
	if f.file != 0 {
		f.file.close()
	}
}

// read uses the room of `buffer`, which it enlarges if need be.
func (f found) read(first, size int64, buffer *[]byte) ([]byte, error) {
	if f.background != nil {
		return f.background[first:][:size], nil
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	return *buffer, f.file.readAt(*buffer, first)
}

// cachedAdler32 does not see damage that keeps the mtime.
func (f found) cachedAdler32() (uint32, bool) {
	if f.background != nil {
		return f.sum, true
	}
	var cached [20]byte
	count, _ := f.file.attribute(syscall.SYS_FGETXATTR, attribute, cached[:])
	mtime, size := int64(binary.LittleEndian.Uint64(cached[:])), int64(binary.LittleEndian.Uint64(cached[8:]))
	return binary.LittleEndian.Uint32(cached[16:]), count == len(cached) && mtime == f.mtime && f.size <= size
}

func cacheAdler32(file openFile, mtime int64, of facts) {
	cached := binary.LittleEndian.AppendUint64(make([]byte, 0, 20), uint64(mtime))
	cached = binary.LittleEndian.AppendUint64(cached, uint64(of.size))
	// On a file system without attributes, each request sums the file.
	file.attribute(syscall.SYS_FSETXATTR, attribute, binary.LittleEndian.AppendUint32(cached, of.adler32))
}

func (f found) adler32() (uint32, error) {
	if sum, cached := f.cachedAdler32(); cached {
		return sum, nil
	}
	data, err := f.read(0, f.size, new([]byte))
	if err != nil {
		return 0, err
	}
	sum := adler32.Checksum(data)
	cacheAdler32(f.file, f.mtime, facts{f.size, sum})
	return sum, nil
}

// write makes the file under its final name and only then gets its bytes, as real stores do. A failure leaves nothing.
func (d *disk) write(op, path string, overwrite bool, content func() ([]byte, error)) error {
	var flags uintptr = syscall.O_EXCL
	if overwrite {
		flags = syscall.O_TRUNC
	}
	file, err := d.root.create(path, flags)
	if err == syscall.EEXIST {
		d.log.record(op, path, "exists", nil)
	}
	if err != nil {
		return err
	}
	defer file.close()
	data, err := content()
	if err == nil {
		err = file.write(data)
	}
	status := file.status()
	written, outcome := facts{status.Size, adler32.Checksum(data)}, "failed"
	switch {
	case status.Nlink == 0: // Once deleted, the name may be another's.
	case err != nil:
		d.root.unlink(path)
	default:
		outcome = "ok"
		cacheAdler32(file, status.Mtim.Nano(), written)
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
	defer file.close()
	if file.folder {
		return syscall.Rmdir(d.root.locate(path))
	}
	sum, _ := file.adler32()
	d.log.record("delete", path, "ok", &facts{file.size, sum}) // First, so that not even a kill can hide a deletion.
	if _, is := synthetic.NameIn(path); is && d.Synthetic {
		tombstone, err := d.state.create(tombstones+path, 0)
		if err != nil {
			return err
		}
		tombstone.close()
	}
	if file.background != nil {
		return nil
	}
	return d.root.unlink(path)
}
