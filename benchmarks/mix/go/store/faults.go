// The fault switch: a symbolic link that every request reads, as in kestrel.standin.faults.

package main

import (
	"os"
	"time"

	"mix/wire"
)

type faultSwitch string

func installSwitch(state string) faultSwitch {
	os.Symlink("ok", state+"/fault") // One that exists is kept.
	return faultSwitch(state + "/fault")
}

func (f faultSwitch) read() string {
	if mode, err := os.Readlink(string(f)); err == nil {
		return mode
	}
	return "ok"
}

// await holds a request for a while, and says whether its client is still waiting. Thousands may be, so it is slow.
func (f faultSwitch) await(conn *wire.Conn) bool { return conn.Silent(time.Second) }
