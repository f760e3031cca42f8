// The benchmark's stand-in stores: `store SPEC` serves what `kestrel run store --spec SPEC` would, for less CPU.
//
// It has no tape, dialects, rates, delays, capacities or syncs, and refuses a spec that asks for one.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json/v2"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"

	"mix/must"
	"mix/wire"
)

const prefix = "/data/"

type spec struct {
	Host, Bind, Issuer        string
	CertFile, KeyFile, CaFile string
	Stores                    []storeSpec
}

type storeSpec struct {
	Name, Root, State    string
	Port, Processes      int
	Sync, Synthetic      bool
	Delay                float64
	Tape, Rate, Capacity any
	Dialect              map[string]any
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("Usage: store SPEC")
	}
	runtime.GOMAXPROCS(1) // Idle threads spin. A busy store gets several processes instead.
	debug.SetGCPercent(300)
	var given spec
	must.Do(json.Unmarshal(must.Get(os.ReadFile(os.Args[1])), &given, json.MatchCaseInsensitiveNames(true)))
	sources := &wire.Pools{TLS: wire.TLS(must.Get(os.ReadFile(given.CaFile)))}
	serving := sources.TLS.Clone()
	serving.Certificates = []tls.Certificate{must.Get(tls.LoadX509KeyPair(given.CertFile, given.KeyFile))}
	access := newAccess(given.Issuer, sources.TLS)
	for _, each := range given.Stores {
		if each.Tape != nil || each.Rate != nil || each.Capacity != nil || each.Delay > 0 || len(each.Dialect) > 0 || each.Sync {
			log.Fatalf("Store %s has tape, a rate, a capacity, a delay, a dialect or syncs. Use the Python stand-in.", each.Name)
		}
		url := fmt.Sprintf("https://%s:%d%s", given.Host, each.Port, prefix)
		one := &store{url: url, disk: openDisk(each), access: access, sources: sources, tally: startTally(each.State)}
		one.faults = installSwitch(one.disk.state)
		go one.accept(listen(cmp.Or(given.Bind, given.Host), each), serving)
	}
	stop, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	<-stop.Done()
}

func listen(host string, of storeSpec) net.Listener {
	const reusePort = 15 // SO_REUSEPORT, which the syscall package lacks.
	config := net.ListenConfig{KeepAlive: -1}
	if of.Processes > 1 {
		config.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(socket uintptr) { must.Do(syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, reusePort, 1)) })
		}
	}
	config.SetMultipathTCP(false)
	return must.Get(config.Listen(context.Background(), "tcp4", net.JoinHostPort(host, strconv.Itoa(of.Port))))
}
