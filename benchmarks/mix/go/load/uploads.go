// Uploads, and the datasets that take them.

package main

import (
	"fmt"
	"math/rand/v2"
	"sort"

	"mix/synthetic"
)

const readBack = 50 // One upload in so many is looked up as soon as it is acknowledged.

// openDataset makes two rules. One keeps its files where they are written, and the other owes each a copy.
func (w *work) openDataset(r *rule) {
	body := object{"type": "DATASET", "rules": []object{{"copies": 1, "rse_expression": r.Source}}}
	if w.Stream != 0 {
		body["meta"] = object{"project": "mc23_13p6TeV", "datatype": "DAOD_PHYS", "run_number": w.chance.IntN(1e6),
			"stream_name": "physics_Main", "prod_step": "deriv", "version": "e8514_s4162_r14622_p5855"}
	}
	creation := w.toAPI(r.Account, "/dids/"+r.Scope+"/"+r.Dataset, body)
	if w.call("/dids", w.tallyOf(w.due, r.NeedsHung), creation, accepting(nil)) {
		w.made[r] = true
		w.addRule(r)
	}
}

func (w *work) upload() {
	stream, number := *w.streams.draw(w.chance), len(w.seen.Uploads)
	r := stream[sort.Search(len(stream), func(index int) bool { return stream[index].Complete > w.due })]
	name := fmt.Sprintf("%s.%d-%d", r.Dataset, w.number, number)
	w.seen.Uploads = append(w.seen.Uploads, [5]any{name, r.ID, w.due, never, never})
	counted := w.tallyOf(w.due, r.Source == w.Hung)
	data, sum := synthetic.File(name)
	file := object{"did": r.Scope + ":" + name, "bytes": len(data), "adler32": fmt.Sprintf("%08x", sum)}
	if w.Stream != 0 {
		file["guid"] = fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	}
	body := object{"store": r.Source, "dataset": r.Scope + ":" + r.Dataset, "files": []object{file}}
	made := w.made[r]
	started, ok := w.postOne(r.Account, "/v1/uploads", body, counted)
	if made && started.Error != nil && started.Error.ExceptionClass == "DataIdentifierNotFound" {
		w.breach("P2: the dataset %s was acknowledged, and an upload did not find it", r.Dataset)
	} else if ok && (started.URL == "" || started.Attempt == nil) {
		w.nonsense("the start of an upload", started)
	} else if ok && w.call("PUT", counted, toStore("PUT", started.URL, data), accepting(nil)) {
		w.seen.Uploads[number][4] = w.now()
		if !w.finish(r, started, len(data), counted) {
			return
		}
		w.seen.Uploads[number][3] = w.now()
		if number%readBack == 0 {
			w.lookUp(did{r.Scope, name}, []string{r.Source}, nil, true)
		}
	}
}

// finish says whether the file became available.
func (w *work) finish(r *rule, started item, size int, counted *tally) bool {
	body, since := object{"attempts": []any{started.Attempt}}, w.due
	if w.Stream != 0 {
		body["written"], since = true, w.now()
	}
	for {
		answer, ok := w.postOne(r.Account, "/v1/uploads/finish", body, counted)
		switch {
		case !ok:
			return false
		case answer.State == "available":
			return true
		case answer.State == "":
			w.nonsense("the finish of an upload", answer)
			return false
		case w.now() > since+w.Oldest+w.timeFor(size):
			return false
		}
		w.pause(poll + (w.now()-since)/10)
	}
}
