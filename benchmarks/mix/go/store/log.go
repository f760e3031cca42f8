// The record of every write and delete, in the format of kestrel.standin.log.

package main

import (
	"encoding/json/jsontext"
	"fmt"
	"syscall"
	"time"

	"mix/must"
)

type facts struct {
	size    int64
	adler32 uint32
}

// Each line of an eventLog is one unbuffered append, so it survives a kill and several processes can share the file.
type eventLog openFile

func openLog(state folder) eventLog {
	return eventLog(must.Get(state.create("log.jsonl", syscall.O_APPEND)))
}

func (l eventLog) record(op, path, outcome string, of *facts) {
	l.recordFrom("", op, path, outcome, of)
}

// recordFrom also names the source of a move.
func (l eventLog) recordFrom(source, op, path, outcome string, of *facts) {
	micros := time.Now().UnixMicro()
	line := fmt.Appendf(make([]byte, 0, 320), `{"time":%d.%06d,"op":"%s","outcome":"%s","path":`, micros/1e6, micros%1e6, op, outcome)
	line, _ = jsontext.AppendQuote(line, path) // It mends what is not UTF-8.
	if source != "" {
		line, _ = jsontext.AppendQuote(append(line, `,"source":`...), source)
	}
	if of == nil {
		line = append(line, `,"bytes":null,"adler32":null}`...)
	} else {
		line = fmt.Appendf(line, `,"bytes":%d,"adler32":%d}`, of.size, of.adler32)
	}
	must.Do(openFile(l).write(append(line, '\n')))
}
