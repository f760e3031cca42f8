package wire

import (
	"crypto/tls"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	handshakes, connectTimeout = 4, 10 * time.Second
	inVain, probeEvery         = 100, time.Second / 2
	stale                      = time.Second
)

// Pools holds connections to any number of hosts.
type Pools struct {
	TLS    *tls.Config
	Opened atomic.Int64
	byHost sync.Map
}

func (all *Pools) To(host string) *Pool {
	pool, found := all.byHost.Load(host)
	if !found {
		pool, _ = all.byHost.LoadOrStore(host, &Pool{all: all, host: host})
	}
	return pool.(*Pool)
}

// A Pool holds the connections to one host. Idle ones take turns, which spreads requests over the processes that
// share a port.
//
// It grows without limit, but by few handshakes at a time: each costs as much as thirty requests, so one for every
// waiting request would turn a short stall into a collapse of the caller itself.
type Pool struct {
	all     *Pools
	host    string
	mutex   sync.Mutex
	idle    []*Conn
	waiting []*waiter
	opening int
	vain    atomic.Int64 // Connections opened since one last brought an answer.
	// Frugal makes it all but stop growing while the host answers nothing. Requests then wait here and not there.
	Frugal atomic.Bool
}

type waiter struct {
	conn   *Conn
	err    error
	served chan struct{}
	left   bool
	since  time.Time
}

// Take gives an idle connection, or else the first that is new or has become free.
func (p *Pool) Take(deadline time.Time) (*Conn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[0]
		if p.idle = p.idle[1:]; conn.socket.established() {
			return conn, nil
		}
		conn.Abort()
	}
	w := &waiter{err: os.ErrDeadlineExceeded, served: make(chan struct{}), since: time.Now()}
	p.waiting = append(p.waiting, w)
	if p.opening < handshakes {
		p.opening++
		go p.grow()
	}
	p.mutex.Unlock()
	select {
	case <-w.served:
	case <-time.After(time.Until(deadline)):
	}
	p.mutex.Lock()
	w.left = true
	return w.conn, w.err
}

// Give returns a connection that has brought its answer.
func (p *Pool) Give(conn *Conn) {
	p.vain.Store(0)
	p.serve(conn, nil)
}

// Prepare opens connections before they are needed.
func (p *Pool) Prepare(count int) error {
	for range count {
		conn, err := p.connect()
		if err != nil {
			return err
		}
		p.Give(conn)
	}
	return nil
}

// serve goes by turns, but takes the newest once the line is stale. The oldest would run out of time on the connection
// and so close it, and a pool that had once fallen behind would never again bring an answer.
func (p *Pool) serve(conn *Conn, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.waiting) > 0 {
		w := p.waiting[0]
		if last := len(p.waiting) - 1; !w.left && time.Since(w.since) > stale {
			w, p.waiting = p.waiting[last], p.waiting[:last]
		} else {
			p.waiting = p.waiting[1:]
		}
		if !w.left {
			w.conn, w.err = conn, err
			close(w.served)
			return
		}
	}
	if conn != nil {
		p.idle = append(p.idle, conn)
	}
}

func (p *Pool) grow() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.waiting) > 0 {
		p.mutex.Unlock()
		if p.vain.Add(1) > inVain && p.Frugal.Load() {
			time.Sleep(probeEvery)
		}
		p.serve(p.connect())
		p.mutex.Lock()
	}
	p.opening--
}

func (p *Pool) connect() (*Conn, error) {
	p.all.Opened.Add(1)
	deadline := time.Now().Add(connectTimeout)
	tcp, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", p.host)
	if err != nil {
		return nil, err
	}
	config := p.all.TLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(p.host)
	conn := NewConn(tcp, tls.Client, config)
	conn.SetDeadline(deadline)
	if err = conn.Handshake(); err != nil {
		conn.Abort()
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}
