// Rules: stating them, and asking until they are OK.

package main

import (
	"fmt"
	"math"
	"slices"
)

const poll, mostPolled = 0.1, 1000

type watch struct {
	*rule
	nextLook float64
}

type progress struct {
	State string `json:"state"`
	OK    *int   `json:"ok"`
}

func (w *work) stateRule(r *rule, counted *tally) bool {
	lifetime := fmt.Sprintf("%.3fs", math.Ceil((r.Expires-r.At)*1000)/1000)
	stated := object{"id": r.ID, "did": r.Scope + ":" + r.Dataset, "where": r.Store, "lifetime": lifetime}
	_, ok := w.postOne(r.Account, "/v1/rules", object{"rules": []object{stated}}, counted)
	if ok {
		w.seen.Accepted[r.ID] = w.now()
	}
	return ok
}

func (w *work) addRule(r *rule) {
	if !w.stateRule(r, w.tallyOf(w.due, r.NeedsHung)) {
		return
	}
	wait := 0.0
	if r.NeedsHung {
		wait = w.RuleLimit
	} else if r.Source != "" {
		wait = 2 // An open dataset's rule is OK whenever it has caught up, so it is asked only after the last upload's start.
	}
	w.watched = append(w.watched, watch{r, r.Complete + wait})
}

func (w *work) progress(rules []*rule) (found map[string]progress, ok bool) {
	var ids []string
	for _, r := range rules {
		ids = append(ids, r.ID)
	}
	ok = w.post(*w.accounts.draw(w.chance), "/v1/rules/progress", object{"ids": ids}, w.tallyOf(w.now(), false), accepting(&found))
	return found, ok
}

func (w *work) watchRules() {
	for {
		w.pause(poll)
		var due []*rule
		now := w.now()
		w.watched = slices.DeleteFunc(w.watched, func(each watch) bool {
			taken := each.nextLook <= now && len(due) < mostPolled
			if taken {
				due = append(due, each.rule)
			}
			return taken
		})
		if due != nil {
			w.poll(due)
		}
	}
}

func (w *work) poll(rules []*rule) {
	asked := w.now()
	found, ok := w.progress(rules)
	now := w.now()
	for _, r := range rules {
		shown, isShown := found[r.ID]
		switch {
		case !ok:
			w.watched = append(w.watched, watch{r, now})
		case !isShown:
			if now < r.Expires {
				w.breach("P2: rule %s was acknowledged, and is not shown", r.ID)
			}
		case shown.State == "":
			w.nonsense("a poll of rules", shown)
		case shown.State == "OK":
			w.seen.OkAsked[r.ID], w.seen.OkAt[r.ID] = asked, now
		case r.NeedsHung:
		case now > r.Complete+w.RuleLimit:
			w.watched = append(w.watched, watch{r, now + 1})
		default:
			w.watched = append(w.watched, watch{r, now})
		}
	}
}

func (w *work) stateBigRule() bool {
	own := newTally()
	ok := w.stateRule(w.BigRule, &own)
	w.seen.Measured.Calls++
	for why := range own.Failures {
		w.seen.Measured.Failures[why]++
		w.seen.BigFailures = append(w.seen.BigFailures, why)
	}
	return ok
}

func (w *work) followBigRule() {
	for !w.stateBigRule() { // Its condition is then missed, but the other work must still run beside it.
		if w.pause(1); w.now() > float64(w.First) {
			return
		}
	}
	for _, moment := range []int{w.First, w.Stop} {
		w.pause(float64(moment) - w.now())
		found, ok := w.progress([]*rule{w.BigRule})
		if !ok {
			return
		}
		verified := found[w.BigRule.ID].OK
		if verified == nil {
			w.nonsense("a poll of the big rule", found)
			return
		}
		w.seen.BigProgress = append(w.seen.BigProgress, *verified)
	}
}

func (w *work) overdraw() {
	var answers []item
	of := w.popular.draw(w.chance)
	stated := object{"did": w.Scope + ":" + of.Name, "where": of.Stores[0], "lifetime": "1s"}
	switch {
	case !w.post(w.Pauper, "/v1/rules", object{"rules": []object{stated}}, nil, accepting(&answers)):
	case len(answers) != 1:
		w.nonsense("a rule beyond its quota", answers)
	case answers[0].Error == nil:
		w.breach("P7: a rule on %s was accepted beyond its account's quota", of.Name)
	}
}
