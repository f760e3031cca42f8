// What each request meets first: the fault switch and the token check.

package main

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"mix/must"
	"mix/wire"
)

type store struct {
	url     string // The audience of its tokens.
	disk    *disk
	faults  faultSwitch
	access  *access
	sources *wire.Pools
	tally   *tally
}

type request struct {
	*wire.Message
	conn         *wire.Conn
	method, path string
	grant        *grant
	found        found
}

// A refusal is an error that is answered with its status.
type refusal struct {
	status int
	why    string
}

func (r refusal) Error() string { return r.why }

func denied(why string) error { return refusal{http.StatusForbidden, why} }

var errHangUp = errors.New("the connection is over")

var statusByErrno = map[syscall.Errno]int{
	syscall.ENOENT:       404,
	syscall.ENOSPC:       507,
	syscall.ENOTEMPTY:    409,
	syscall.ENOTDIR:      409,
	syscall.EISDIR:       409,
	syscall.ENAMETOOLONG: 400,
}

func (s *store) accept(listener net.Listener, serving *tls.Config) {
	for {
		go s.converse(wire.NewConn(must.Get(listener.Accept()), tls.Server, serving))
	}
}

func (s *store) converse(conn *wire.Conn) {
	defer conn.Abort()
	for {
		message, err := conn.Receive()
		if err != nil {
			return
		}
		r := request{Message: message, conn: conn}
		if err = s.route(&r); err != nil && err != errHangUp {
			err = s.refuse(&r, err)
		}
		if r.found.close(); err != nil || message.Last() {
			return
		}
	}
}

func (s *store) route(r *request) error {
	var target string
	r.method, target, _ = strings.Cut(r.First, " ")
	target, _, _ = strings.Cut(target, " ")
	if err := s.obeySwitch(r.conn); err != nil {
		return err
	}
	escaped, query, _ := strings.Cut(target, "?")
	var err error
	if r.path, err = insideRoot(escaped); err != nil {
		return err
	}
	method, known := methods[r.method]
	if !known {
		return refusal{405, r.method + " is not supported"}
	}
	s.tally.countCall(r, s.url)
	if r.grant, err = s.access.check(tokenOf(r, query), s.url); err != nil {
		return err
	}
	return method(s, r)
}

func (s *store) obeySwitch(conn *wire.Conn) error {
	for {
		switch mode := s.faults.read(); mode {
		case "ok":
			return nil
		case "hang":
			if !s.faults.await(conn) {
				return errHangUp
			}
		case "down":
			return errHangUp
		case "unmounted":
			return syscall.ENOENT
		default:
			return refusal{501, "only the Python stand-in has the fault " + mode}
		}
	}
}

func insideRoot(escaped string) (string, error) {
	if path, inside := strings.CutPrefix(escaped, prefix); inside && plain(escaped) {
		return path, nil
	}
	whole, err := url.PathUnescape(escaped)
	parts := slices.DeleteFunc(strings.Split(whole, "/"), func(part string) bool { return part == "" })
	strays := func(part string) bool { return part == "." || part == ".." || strings.IndexByte(part, 0) >= 0 }
	if err != nil || len(parts) == 0 || parts[0] != strings.Trim(prefix, "/") || slices.ContainsFunc(parts, strays) {
		return "", denied("paths lie under " + prefix)
	}
	return strings.Join(parts[1:], "/"), nil
}

// plain says that there is nothing to decode, drop or refuse in the path.
func plain(path string) bool {
	odd := func(part string) bool { return strings.Contains(path, part) }
	return !strings.HasSuffix(path, "/") && !slices.ContainsFunc([]string{"%", "\x00", "//", "/."}, odd)
}

func tokenOf(r *request, query string) string {
	token := r.Header("Authorization")
	for field := range strings.SplitSeq(query, "&") {
		if escaped, found := strings.CutPrefix(field, "authz="); found {
			token, _ = url.PathUnescape(escaped)
		}
	}
	return strings.TrimPrefix(token, "Bearer ")
}

func (s *store) refuse(r *request, err error) error {
	answer := refusal{500, err.Error()}
	if errno, is := errors.AsType[syscall.Errno](err); is && statusByErrno[errno] != 0 {
		answer.status = statusByErrno[errno]
	} else if errors.As(err, &answer) && answer.status == 403 && slices.Contains([]string{"PUT", "COPY", "DELETE"}, r.method) {
		s.disk.log.record(strings.ToLower(r.method), r.path, "denied", nil)
	}
	return r.answer(answer.status, "", []byte(answer.why))
}

func (r *request) answer(status int, headers string, body []byte) error {
	return r.send(status, headers+wire.Length(len(body)), body)
}

func (r *request) send(status int, headers string, body []byte) error {
	if r.method == "HEAD" {
		body = nil
	}
	if r.conn.Send(body, "HTTP/1.1 ", strconv.Itoa(status), " ", http.StatusText(status), "\r\n", headers) != nil {
		return errHangUp
	}
	return nil
}
