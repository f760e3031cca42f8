// The fault switch: a symbolic link that every request reads, as in kestrel.standin.faults.

package main

import (
	"os"
	"time"

	"mix/wire"
)

type faultSwitch struct{ state folder }

func installSwitch(state folder) faultSwitch {
	os.Symlink("ok", state.locate("fault")) // One that exists is kept.
	return faultSwitch{state}
}

func (f faultSwitch) read() string {
	var mode [256]byte
	if size, err := f.state.readLink("fault", mode[:]); err == nil {
		return string(mode[:size])
	}
	return "ok"
}

// await holds a request for a while, and says whether its client is still waiting. Thousands may be, so it is slow.
func (f faultSwitch) await(conn *wire.Conn) bool { return conn.Silent(time.Second) }
