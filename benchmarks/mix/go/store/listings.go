// Lists of a store's files: WebDAV's, and the site dump.

package main

import (
	"fmt"
	"html"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const dumpPath = "dumps/latest"

func (d *disk) multistatus(path string, file found, withChildren bool) []byte {
	text := []byte(`<?xml version="1.0" encoding="utf-8"?>` + "\n" + `<D:multistatus xmlns:D="DAV:">`)
	text = appendEntry(text, path, file)
	if file.folder && withChildren {
		children, _ := os.ReadDir(d.root.locate(path))
		for _, each := range children {
			child := filepath.Join(path, each.Name())
			if inside, err := d.find(child); err == nil {
				text = appendEntry(text, child, inside)
				inside.close()
			}
		}
	}
	return append(text, "</D:multistatus>\n"...)
}

func appendEntry(text []byte, path string, file found) []byte {
	href, kind := html.EscapeString((&url.URL{Path: prefix + path}).EscapedPath()), ""
	if file.folder {
		kind = "<D:resourcetype><D:collection/></D:resourcetype>"
	}
	const entry = "<D:response><D:href>%s</D:href><D:propstat><D:prop><D:getcontentlength>%d</D:getcontentlength>" +
		"<D:getlastmodified>%s</D:getlastmodified>%s</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>"
	return fmt.Appendf(text, entry, href, file.size, time.Unix(0, file.mtime).UTC().Format(http.TimeFormat), kind)
}

// dump gives the start time, then each real file's path, size and adler32 (if that is cached).
func (d *disk) dump() []byte {
	text := fmt.Appendf(nil, "# taken-at: %s\n", time.Now().UTC().Format("2006-01-02T15:04:05.000000Z"))
	fs.WalkDir(os.DirFS(d.Root), ".", func(path string, _ fs.DirEntry, _ error) error {
		file, err := d.find(path)
		defer file.close()
		if err == nil && !file.folder {
			text = fmt.Appendf(text, "%s%s\t%d\t", prefix, path, file.size)
			if sum, cached := file.cachedAdler32(); cached {
				text = fmt.Appendf(text, "%08x", sum)
			}
			text = append(text, '\n')
		}
		return nil
	})
	return text
}
