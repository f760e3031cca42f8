// What a run asks for, as load.py writes it from the scenario. Lists that are drawn from have the busiest first.

package main

import (
	"fmt"
	"math/rand/v2"
	"sort"
)

type orders struct {
	APIs                   []string
	Authority              string
	Tokens                 map[string]string
	Seed                   uint64
	Parts                  int
	Lead, First, Stop, End int     // Seconds: the first uploads, the measured time's two ends, and the load's end.
	Uploads, Lookups       float64 // A second, from all parts together.
	Oldest, RuleLimit      float64
	Stream                 float64 // Bytes a second of one transfer, on the model of a real grid. Otherwise 0.
	Scope, Pauper          string
	Hung, Prefix           string
	Mishaps                bool // Any store may be down for a moment.
	Accounts               []string
	Popular                []dataset
	Big                    dataset
	Archive                archive
	Rules                  []*rule
	Streams                [][]*rule
	Losses                 []*loss
	BigRule                *rule
}

type dataset struct {
	Name, Owner string
	Files       int
	Stores      []string
}

func (d *dataset) file(number int) string { return fmt.Sprintf("%s.%08d", d.Name, number) }

type archive struct {
	Naming   string
	Datasets int
	Patterns []dataset
}

func (a *archive) files() int {
	if a.Datasets == 0 {
		return 0
	}
	return a.Datasets * a.Patterns[0].Files
}

func (a *archive) draw(chance *rand.Rand) *dataset {
	number := chance.IntN(a.Datasets)
	one := a.Patterns[number%len(a.Patterns)]
	one.Name = fmt.Sprintf(a.Naming, number)
	return &one
}

type rule struct {
	ID, Account, Scope, Dataset, Store, Source string
	At, Complete, Expires                      float64
	Files                                      int
	NeedsHung                                  bool
}

type loss struct {
	At        float64
	Dataset   dataset
	Path      string
	NeedsHung bool
}

// An urn draws items by weight.
type urn[T any] struct {
	items []T
	edges []float64
}

func newUrn[T any](items []T, weight func(index int) float64) urn[T] {
	u, total := urn[T]{items: items}, 0.0
	for index := range items {
		total += weight(index)
		u.edges = append(u.edges, total)
	}
	return u
}

func zipf(index int) float64 { return 1 / float64(index+1) }

func (u urn[T]) weight() float64 { return u.edges[len(u.edges)-1] }

func (u urn[T]) draw(chance *rand.Rand) *T {
	point := chance.Float64() * u.weight()
	return &u.items[sort.Search(len(u.edges)-1, func(index int) bool { return u.edges[index] > point })]
}
