// The WebDAV methods, but for COPY.

package main

import (
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"mix/wire"
)

var (
	anyRight  = []string{"read", "create", "modify", "stage"}
	byteRange = regexp.MustCompile(`^bytes=(\d{1,18})-(\d{1,18})$`)
	buffers   = sync.Pool{New: func() any { return new([]byte) }}
	methods   = map[string]func(*store, *request) error{
		"HEAD":     (*store).head,
		"GET":      (*store).get,
		"PUT":      (*store).put,
		"COPY":     (*store).copy,
		"MOVE":     (*store).move,
		"DELETE":   (*store).delete,
		"MKCOL":    (*store).mkcol,
		"PROPFIND": (*store).propfind,
	}
)

// look finds the file for one who has any of these rights, with the header of its checksum if that is wanted.
// It stays open until the request is over.
func (s *store) look(r *request, rights ...string) (file found, digest string, err error) {
	if err = r.require(rights...); err == nil {
		file, err = s.disk.find(r.path)
		r.found = file
	}
	if err != nil || file.folder || r.Header("Want-Digest") == "" {
		return file, "", err
	}
	sum, err := file.adler32()
	return file, fmt.Sprintf("Digest: adler32=%08x\r\n", sum), err
}

func (s *store) head(r *request) error {
	file, digest, err := s.look(r, anyRight...)
	if err != nil {
		return err
	}
	return r.send(200, digest+wire.Length(int(file.size)), nil)
}

func (s *store) get(r *request) error {
	if r.path == dumpPath && r.require("read") == nil {
		return r.answer(200, "Content-Type: text/plain\r\n", s.disk.dump())
	}
	file, headers, err := s.look(r, "read")
	if err != nil {
		return err
	}
	if file.folder {
		return r.answer(200, "", []byte("This is a folder. PROPFIND lists it.\n"))
	}
	status, first, last := 200, int64(0), file.size-1
	if wanted := byteRange.FindStringSubmatch(r.Header("Range")); wanted != nil {
		first, _ = strconv.ParseInt(wanted[1], 10, 64)
		last, _ = strconv.ParseInt(wanted[2], 10, 64)
		if last = min(last, file.size-1); first > last {
			return r.answer(416, fmt.Sprintf("Content-Range: bytes */%d\r\n", file.size), nil)
		}
		status, headers = 206, fmt.Sprintf("%sContent-Range: bytes %d-%d/%d\r\n", headers, first, last, file.size)
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	data, err := file.read(first, last+1-first, buffer)
	if err != nil {
		return err
	}
	s.tally.countRead(r, s.url, len(data))
	return r.answer(status, headers, data)
}

func (s *store) put(r *request) error {
	if err := r.requireWriting(); err != nil {
		return err
	}
	err := s.disk.write("put", r.path, r.grant.allows(r.path, "modify"), func() ([]byte, error) { return r.Body, nil })
	if err == syscall.EEXIST {
		return r.answer(403, "", []byte("file exists, and the token may not overwrite"))
	} else if err != nil {
		return err
	}
	s.tally.countWrite(r, s.url, len(r.Body))
	return r.answer(201, "", nil)
}

// move replaces nothing. A PUT has all its bytes before it makes its file, so no writer can keep hold of one.
func (s *store) move(r *request) error {
	destination, err := url.Parse(r.Header("Destination"))
	if err != nil {
		return refusal{400, "MOVE needs a Destination"}
	}
	to, err := insideRoot(destination.EscapedPath())
	if err != nil {
		return err
	}
	if !r.grant.allows(r.path, "create", "modify") || !r.grant.allows(to, "create", "modify") {
		return denied("the token lacks storage.create for one of these paths")
	}
	file, err := s.disk.find(r.path)
	if err != nil {
		return err
	}
	defer file.close()
	if err = os.Link(s.disk.root.locate(r.path), s.disk.root.locate(to)); os.IsExist(err) {
		return refusal{412, "file exists"}
	} else if err != nil {
		return refusal{409, "no such folder"}
	}
	sum, _ := file.adler32()
	s.disk.log.recordFrom(r.path, "move", to, "ok", &facts{file.size, sum})
	if err = s.disk.root.unlink(r.path); err != nil {
		return err
	}
	return r.answer(201, "", nil)
}

func (s *store) delete(r *request) error {
	if err := r.require("modify"); err != nil {
		return err
	}
	if r.path == "" {
		return denied("the root cannot be deleted")
	}
	if err := s.disk.delete(r.path); err != nil {
		return err
	}
	return r.answer(204, "", nil)
}

func (s *store) mkcol(r *request) error {
	leadsThere := func(s scope) bool { return (s.right == "create" || s.right == "modify") && beneath(s.top, r.path) }
	if err := r.requireWriting(); err != nil && !slices.ContainsFunc(r.grant.scopes, leadsThere) {
		return err
	}
	file, err := s.disk.find(r.path)
	if file.close(); err == nil && !file.folder {
		return refusal{405, "it exists"}
	}
	if err := os.MkdirAll(s.disk.root.locate(r.path), 0o755); err != nil {
		return err
	}
	return r.answer(201, "", nil)
}

func (s *store) propfind(r *request) error {
	file, _, err := s.look(r, anyRight...)
	if err != nil {
		return err
	}
	listing := s.disk.multistatus(r.path, file, r.Header("Depth") == "" || r.Header("Depth") == "1")
	return r.answer(207, "Content-Type: text/xml; charset=utf-8\r\n", listing)
}
