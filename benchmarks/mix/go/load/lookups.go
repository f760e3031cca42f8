// Look-ups, and the reader who comes across a lost replica.

package main

import (
	"bytes"
	"encoding/json/v2"
	"slices"
	"strconv"
	"strings"

	"mix/synthetic"
)

const sighted = 16 // One look-up in so many is kept, to be compared with the stores' logs.

type did struct {
	Scope string `json:"scope"`
	Name  string `json:"name"`
}

type listing struct {
	Name    string              `json:"name"`
	Bytes   int                 `json:"bytes"`
	Adler32 string              `json:"adler32"`
	URLs    map[string][]string `json:"rses"`
}

func (l *listing) describes(name string) bool {
	data, sum := synthetic.File(name)
	listed, err := strconv.ParseUint(l.Adler32, 16, 32)
	return err == nil && l.Name == name && l.Bytes == len(data) && uint32(listed) == sum
}

// offersAny must hold wherever a store that is down is named without a URL.
func (l *listing) offersAny() bool {
	for _, urls := range l.URLs {
		if len(urls) > 0 {
			return true
		}
	}
	return false
}

// sought gives a popular dataset half of the time. Otherwise every file of the catalogue has the same chance.
func (p *part) sought() *dataset {
	archived := float64(p.Archive.files())
	if p.chance.IntN(2) != 0 {
		return p.popular.draw(p.chance)
	} else if p.chance.Float64()*(archived+p.fresh.weight()) < archived {
		return p.Archive.draw(p.chance)
	}
	return p.fresh.draw(p.chance)
}

func (w *work) lookUpAny() {
	of, second := w.sought(), int(w.due)
	place := len(w.seen.Lookups[second])
	w.seen.Lookups[second] = append(w.seen.Lookups[second], never)
	if _, ok := w.lookUp(did{w.Scope, of.file(w.chance.IntN(of.Files))}, of.Stores, w.tallyOf(w.due, false), w.chance.IntN(sighted) == 0); ok {
		w.seen.Lookups[second][place] = seconds(w.now() - w.due)
	}
}

// lookUp checks the facts, and that the file is listed at all its `homes`. If told to `keep` them, it gives the paths
// by store.
func (w *work) lookUp(file did, homes []string, counted *tally, keep bool) (paths map[string]string, ok bool) {
	var found []listing
	body, asked := struct {
		Dids []did `json:"dids"`
	}{[]did{file}}, w.now()
	ok = w.post(*w.accounts.draw(w.chance), "/replicas/list", body, counted, succeeding(func(body []byte) error {
		for line := range bytes.Lines(bytes.TrimSpace(body)) {
			found = append(found, listing{})
			if err := json.Unmarshal(line, &found[len(found)-1]); err != nil {
				return err
			}
		}
		return nil
	}))
	if !ok {
		return nil, false
	}
	unlisted := func(store string) bool {
		_, known := found[0].URLs[store]
		return store != w.Hung && !(known && found[0].offersAny())
	}
	if len(found) != 1 || !found[0].describes(file.Name) || slices.ContainsFunc(homes, unlisted) {
		w.breach("P2: %s is at %s, and a look-up gave %+v", file.Name, strings.Join(homes, ", "), found)
		return nil, true
	}
	for store, urls := range found[0].URLs { // A store that is down is not offered to readers.
		if len(urls) == 0 && store != w.Hung && !w.Mishaps {
			w.breach("A store that the load did not stop was taken for down: %s gave no URL for %s", store, file.Name)
		}
	}
	if keep {
		paths = map[string]string{}
		for store, urls := range found[0].URLs {
			if len(urls) == 0 {
				continue
			}
			_, paths[store], _ = strings.Cut(urls[0], w.Prefix)
			w.seen.Sightings = append(w.seen.Sightings, [4]any{asked, w.now(), store, paths[store]})
		}
	}
	return paths, true
}

func (w *work) readLost(l *loss) {
	file, store := did{w.Scope, l.Dataset.file(0)}, l.Dataset.Stores[0]
	if !w.reportLoss(l, file.Scope+":"+file.Name, store) {
		return
	}
	for !l.NeedsHung {
		w.pause(0.25 + (w.now()-w.due)/10)
		paths, ok := w.lookUp(file, l.Dataset.Stores[1:], nil, true)
		if !ok {
			return
		}
		if path, listed := paths[store]; listed && path != l.Path {
			w.seen.RepairedAt[l.Path] = w.now()
			return
		}
	}
}

func (w *work) reportLoss(l *loss, name, store string) bool {
	var offer struct {
		Did     string `json:"did"`
		Sources []struct {
			Store string `json:"store"`
			URL   string `json:"url"`
		} `json:"sources"`
	}
	counted, missing := w.tallyOf(w.due, l.NeedsHung), false
	if !w.post(l.Dataset.Owner, "/v1/downloads", object{"dids": []string{name}}, counted, accepting(&offer)) {
		return false
	}
	if offer.Did != name || offer.Sources == nil {
		w.nonsense("a download", offer)
		return false
	}
	for _, source := range offer.Sources { // If it is not listed, Kestrel has found the loss by itself.
		if source.Store != store {
			continue
		}
		if !w.call("GET", nil, toStore("GET", source.URL, nil), func(status int, _ []byte) error { missing = status == 404; return nil }) {
			return false
		}
		if missing {
			report := object{"replicas": []object{{"did": name, "store": store}}, "reason": "not found"}
			_, ok := w.postOne(l.Dataset.Owner, "/v1/suspects", report, counted)
			return ok
		}
	}
	return true
}
