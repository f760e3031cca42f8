package wire

import (
	"crypto/tls"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const handshakes, connectTimeout = 4, 10 * time.Second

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
}

type waiter struct {
	conn   *Conn
	err    error
	served chan struct{}
	left   bool
}

// Take gives an idle connection, or else the first that is new or has become free.
func (p *Pool) Take(deadline time.Time) (*Conn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[0]
		if p.idle = p.idle[1:]; conn.established() {
			return conn, nil
		}
		conn.Abort()
	}
	w := &waiter{err: os.ErrDeadlineExceeded, served: make(chan struct{})}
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

func (p *Pool) Give(conn *Conn) { p.serve(conn, nil) }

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

func (p *Pool) serve(conn *Conn, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.waiting) > 0 {
		w := p.waiting[0]
		if p.waiting = p.waiting[1:]; !w.left {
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
		p.serve(p.connect())
		p.mutex.Lock()
	}
	p.opening--
}

func (p *Pool) connect() (*Conn, error) {
	p.all.Opened.Add(1)
	secured, err := tls.DialWithDialer(&net.Dialer{Timeout: connectTimeout, KeepAlive: -1}, "tcp", p.host, p.all.TLS)
	if err != nil {
		return nil, err
	}
	return NewConn(secured), nil
}

// established asks the kernel, since nothing reads an idle connection and would see the other side close it.
func (c *Conn) established() (yes bool) {
	const tcpEstablished = 1
	if raw, err := c.NetConn().(syscall.Conn).SyscallConn(); err == nil {
		raw.Control(func(socket uintptr) {
			info, _ := syscall.GetsockoptInet4Addr(int(socket), syscall.IPPROTO_TCP, syscall.TCP_INFO)
			yes = info[0] == tcpEstablished // The first of these four bytes is the state.
		})
	}
	return yes
}
