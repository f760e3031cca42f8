// Package wire is the little HTTP/1.1 that the stores and the load need. Every message is held whole in memory.
//
// The standard library's HTTP hands each request between goroutines, and waking them costs more than the work.
package wire

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const longestHead, longestBody = 1 << 20, 1 << 28

var errMalformed = errors.New("the message is malformed or too long")

// TLS trusts only this authority. Like the Python stand-in, it refuses P-384, which some systems prefer and is slow.
func TLS(authority []byte) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{
		RootCAs:                     roots,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}

// Split gives a URL's host with its port, and the rest.
func Split(url string) (host, target string) {
	_, rest, _ := strings.Cut(url, "://")
	if slash := strings.IndexByte(rest, '/'); slash >= 0 {
		return rest[:slash], rest[slash:]
	}
	return rest, "/"
}

// A Message is a request or an answer. Its body is valid until its connection reads the next.
type Message struct {
	First   string
	Body    []byte
	headers [][2]string
}

func (m *Message) Header(name string) string {
	for _, header := range m.headers {
		if len(header[0]) == len(name) && strings.EqualFold(header[0], name) {
			return header[1]
		}
	}
	return ""
}

// Status is an answer's, or 0 if it has none.
func (m *Message) Status() int {
	_, rest, _ := strings.Cut(m.First, " ")
	code, _, _ := strings.Cut(rest, " ")
	status, _ := strconv.Atoi(code)
	return status
}

func (m *Message) Last() bool { return strings.EqualFold(m.Header("Connection"), "close") }

type Conn struct {
	*tls.Conn
	socket  *socket
	in      *bufio.Reader
	buffer  []byte
	message Message
}

// NewConn takes the side of tls.Client or of tls.Server.
func NewConn(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *Conn {
	plain := newSocket(tcp)
	secured := side(plain, config)
	return &Conn{Conn: secured, socket: plain, in: bufio.NewReader(secured)}
}

// Abort closes the connection with no farewell, which could block.
func (c *Conn) Abort() { c.socket.Close() }

// Silent says whether that time passes with nothing from the other side, not even its leaving.
func (c *Conn) Silent(patience time.Duration) bool {
	c.SetReadDeadline(time.Now().Add(patience))
	_, err := c.in.Peek(1)
	c.SetReadDeadline(time.Time{})
	return os.IsTimeout(err)
}

// Send writes one message in one piece. Each of its header lines ends with CRLF.
func (c *Conn) Send(body []byte, head ...string) error {
	out := scratch.Get().(*bytes.Buffer)
	defer scratch.Put(out)
	out.Reset()
	for _, piece := range head {
		out.WriteString(piece)
	}
	out.WriteString("\r\n")
	out.Write(body)
	_, err := c.Write(out.Bytes())
	return err
}

var scratch = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func Length(size int) string { return "Content-Length: " + strconv.Itoa(size) + "\r\n" }

func (c *Conn) Receive() (*Message, error) {
	head, err := c.readHead()
	if err != nil {
		return nil, err
	}
	m := &c.message
	m.First, head, _ = strings.Cut(head, "\r\n")
	m.headers = m.headers[:0]
	for line := range strings.Lines(head) {
		name, value, _ := strings.Cut(line, ":")
		m.headers = append(m.headers, [2]string{name, strings.TrimSpace(value)})
	}
	c.buffer = c.buffer[:0]
	if strings.EqualFold(m.Header("Transfer-Encoding"), "chunked") {
		err = c.readChunks()
	} else if length := m.Header("Content-Length"); length != "" {
		err = c.readBody(length)
	}
	m.Body = c.buffer
	return m, err
}

func (c *Conn) readHead() (string, error) {
	for c.buffer = c.buffer[:0]; !bytes.HasSuffix(c.buffer, []byte("\r\n\r\n")); {
		line, err := c.in.ReadSlice('\n')
		if err != nil && err != bufio.ErrBufferFull {
			return "", err
		}
		if c.buffer = append(c.buffer, line...); len(c.buffer) > longestHead {
			return "", errMalformed
		}
	}
	return string(c.buffer), nil
}

func (c *Conn) readBody(length string) error {
	size, err := strconv.Atoi(length)
	if err != nil || size < 0 || size > longestBody {
		return errMalformed
	}
	c.buffer = slices.Grow(c.buffer, size)[:size]
	_, err = io.ReadFull(c.in, c.buffer)
	return err
}

func (c *Conn) readChunks() error {
	body := bytes.NewBuffer(c.buffer)
	if _, err := body.ReadFrom(io.LimitReader(httputil.NewChunkedReader(c.in), longestBody)); err != nil {
		return err
	}
	c.buffer = body.Bytes()
	if end, err := c.in.ReadSlice('\n'); err != nil || len(end) != 2 { // There are no trailers.
		return errMalformed
	}
	return nil
}
