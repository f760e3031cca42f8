// What a part saw, in the form of records.Seen.

package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

var never = seconds(math.Inf(1))

type seconds float64

func (s seconds) MarshalJSON() ([]byte, error) {
	if s == never {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(s), 'f', 6, 64), nil
}

type seen struct {
	Uploads     [][5]any           `json:"uploads"` // The name, the rule, and when it was due, available and sent.
	Lookups     map[int][]seconds  `json:"lookups"`
	Accepted    map[string]float64 `json:"accepted"`
	OkAsked     map[string]float64 `json:"ok_asked"`
	OkAt        map[string]float64 `json:"ok_at"`
	RepairedAt  map[string]float64 `json:"repaired_at"`
	BigProgress []int              `json:"big_progress"`
	BigFailures []string           `json:"big_failures"`
	Sightings   [][4]any           `json:"sightings"` // When it was asked and answered, the store and the path.
	Breaches    []string           `json:"breaches"`
	WarmUp      tally              `json:"warm_up"`
	Measured    tally              `json:"measured"`
	Lags        []seconds          `json:"lags"`
	Connections int64              `json:"connections"`
}

type tally struct {
	Calls      int            `json:"calls"`
	Failures   map[string]int `json:"failures"`
	unanswered map[string]int
}

func newTally() tally {
	return tally{Failures: map[string]int{}, unanswered: map[string]int{}}
}

func newSeen() seen {
	return seen{
		Lookups:    map[int][]seconds{},
		Accepted:   map[string]float64{},
		OkAsked:    map[string]float64{},
		OkAt:       map[string]float64{},
		RepairedAt: map[string]float64{},
		WarmUp:     newTally(),
		Measured:   newTally(),
	}
}

func (p *part) breach(format string, values ...any) {
	p.seen.Breaches = append(p.seen.Breaches, strings.ToValidUTF8(fmt.Sprintf(format, values...), "?"))
}

func (p *part) nonsense(what string, answer any) {
	p.breach("An answer made no sense: to %s, %+v", what, answer)
}

// tallyOf gives nil for work that is not counted.
func (p *part) tallyOf(due float64, needsHung bool) *tally {
	if needsHung || due >= float64(p.Stop) {
		return nil
	} else if due < float64(p.First) {
		return &p.seen.WarmUp
	}
	return &p.seen.Measured
}

func (t *tally) failure(what string, err error) {
	t.Failures[strings.ToValidUTF8(what+": "+err.Error(), "?")]++
}

// conclude stops all work for good, and counts the calls that are still open as failed.
func (p *part) conclude() {
	p.turn.Lock()
	for _, each := range []tally{p.seen.WarmUp, p.seen.Measured} {
		for what, count := range each.unanswered {
			if count > 0 {
				each.Failures[what+": no answer by the end"] = count
			}
		}
	}
	p.seen.Connections = p.pools.Opened.Load()
}
