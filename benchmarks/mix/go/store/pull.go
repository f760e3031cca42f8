// The destination's side of a third-party copy.

package main

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"mix/wire"
)

const (
	sourceTimeout = 60 * time.Second
	firstMarker   = 250 * time.Millisecond // A copy that is over sooner gets its whole answer in one packet.
)

type pull struct {
	*request
	destination string
	pool        *wire.Pool
	source      *wire.Conn // Set while it holds the bytes.
	begun       bool
	reporting   bool // The answer's head has been sent.
	size        int
}

func (s *store) copy(r *request) error {
	if err := r.requireWriting(); err != nil {
		return err
	}
	if !strings.HasPrefix(r.Header("Source"), "https://") {
		return refusal{400, "COPY needs a Source header with an https URL"}
	}
	if credential := r.Header("Credential"); credential != "" && credential != "none" {
		return refusal{400, "only Credential: none is supported"}
	}
	host, _ := wire.Split(r.Header("Source"))
	p := pull{request: r, destination: s.url, pool: s.sources.To(host)}
	err := s.disk.write("copy", r.path, r.Header("Overwrite") != "F" && r.grant.allows(r.path, "modify"), p.fetch)
	if p.source != nil {
		p.pool.Give(p.source)
	}
	switch {
	case err == nil:
		s.tally.countWrite(r, s.url, p.size)
		return p.conclude("success: Created")
	case err == syscall.EEXIST:
		return refusal{412, "file exists"}
	case err == errHangUp:
		return err
	case !p.begun:
		return refusal{500, err.Error()}
	}
	return p.conclude("failure: " + err.Error())
}

func (p *pull) fetch() ([]byte, error) {
	p.begun = true
	deadline := time.Now().Add(sourceTimeout)
	source, err := p.pool.Take(deadline)
	if err != nil {
		return nil, fmt.Errorf("cannot read the source: %v", err)
	}
	reply, err := p.ask(source, deadline)
	if err != nil || reply.Last() {
		source.Abort()
	} else {
		p.source = source
	}
	switch {
	case err == errHangUp:
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("cannot read the source: %v", err)
	case reply.Status() != 200:
		return nil, fmt.Errorf("Remote side failed with status code %d", reply.Status())
	}
	p.size = len(reply.Body)
	return reply.Body, nil
}

// ask reports to the client for as long as the source is silent, and gives up if the client has left.
func (p *pull) ask(source *wire.Conn, deadline time.Time) (*wire.Message, error) {
	host, target := wire.Split(p.Header("Source"))
	lent := p.Header("TransferHeaderAuthorization")
	err := source.Send(nil, "GET ", target, " HTTP/1.1\r\nHost: ", host, "\r\nAuthorization: ", lent, "\r\n", pulledBy, ": ", p.destination, "\r\n")
	if err != nil {
		return nil, err
	}
	for patience := firstMarker; source.Silent(patience); patience = time.Second {
		if time.Now().After(deadline) {
			return nil, errors.New("it is silent")
		}
		if !p.conn.Silent(time.Millisecond) || p.report(p.marker(), "") != nil {
			return nil, errHangUp
		}
	}
	source.SetReadDeadline(deadline)
	return source.Receive()
}

func (p *pull) conclude(verdict string) error {
	if p.reporting {
		return p.report(p.marker()+verdict, "0\r\n\r\n")
	}
	return p.answer(201, "", []byte(p.marker()+verdict))
}

func (p *pull) report(text, after string) error {
	chunk := fmt.Appendf(nil, "%x\r\n%s\r\n%s", len(text), text, after)
	if !p.reporting {
		p.reporting = true
		return p.send(201, "Transfer-Encoding: chunked\r\n", chunk)
	}
	if _, err := p.conn.Write(chunk); err != nil {
		return errHangUp
	}
	return nil
}

func (p *pull) marker() string {
	const lines = "Perf Marker\nTimestamp: %d\nStripe Index: 0\nStripe Bytes Transferred: %d\nTotal Stripe Count: 1\nEnd\n"
	return fmt.Sprintf(lines, time.Now().Unix(), p.size)
}
