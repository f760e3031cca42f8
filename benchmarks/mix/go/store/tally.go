// Counts a store's work apart from that of bringing files in, by PUT or from another store. The rest is what it costs
// to check and delete them. Each process keeps its counts in STATE/tally.PID.

package main

import (
	"encoding/json/v2"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"mix/must"
)

const pulledBy = "Pulled-By" // A header that names the destination of a copy.

type tally struct {
	mutex  sync.Mutex
	counts map[string]int
}

func startTally(state string) *tally {
	t := &tally{counts: map[string]int{}}
	go t.publish(fmt.Sprintf("%s/tally.%d", state, os.Getpid()), fmt.Sprintf("%s/next-tally.%d", state, os.Getpid()))
	return t
}

func (t *tally) countCall(r *request, self string) {
	if !bringsIn(r, self) && r.Header(pulledBy) == "" {
		t.add(r.method, 1)
	}
}

func (t *tally) countWrite(r *request, self string, size int) {
	if bringsIn(r, self) {
		t.add("arrivals", 1)
	} else {
		t.add("written", size)
	}
}

func (t *tally) countRead(r *request, self string, size int) {
	if puller := r.Header(pulledBy); puller == "" || puller == self {
		t.add("read", size)
	}
}

func bringsIn(r *request, self string) bool {
	return r.method == "PUT" || r.method == "COPY" && !strings.HasPrefix(r.Header("Source"), self)
}

func (t *tally) add(what string, amount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[what] += amount
}

func (t *tally) publish(file, draft string) {
	var published map[string]int
	for range time.Tick(250 * time.Millisecond) {
		t.mutex.Lock()
		counts := maps.Clone(t.counts)
		t.mutex.Unlock()
		if !maps.Equal(counts, published) && os.WriteFile(draft, must.Get(json.Marshal(counts)), 0o644) == nil {
			os.Rename(draft, file)
			published = counts
		}
	}
}
