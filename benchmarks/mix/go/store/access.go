// Checks WLCG tokens.

package main

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json/v2"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

const remembered = 2000 // Most tokens serve for a moment, and a larger heap is slower.

type scope struct{ right, top string }

type grant struct {
	audience string
	expires  float64
	scopes   []scope
}

func (g *grant) allows(path string, rights ...string) bool {
	return slices.ContainsFunc(g.scopes, func(s scope) bool {
		return (s.top == "" || s.top == path || beneath(path, s.top)) && slices.Contains(rights, s.right)
	})
}

func beneath(path, top string) bool {
	return len(path) > len(top) && path[len(top)] == '/' && strings.HasPrefix(path, top)
}

func (r *request) require(rights ...string) error {
	if !r.grant.allows(r.path, rights...) {
		return denied("the token lacks storage." + rights[0] + " for this path")
	}
	return nil
}

func (r *request) requireWriting() error {
	if err := r.require("create", "modify"); err != nil {
		return err
	}
	named := slices.ContainsFunc(r.grant.scopes, func(s scope) bool { return s.top == "" || s.top == r.path })
	if !named && !r.grant.allows(r.path, "modify") {
		return denied("the token names a file, and opens nothing beneath it")
	}
	return nil
}

type access struct {
	keys   *issuerKeys
	mutex  sync.Mutex
	grants map[string]*grant
}

func newAccess(issuer string, trust *tls.Config) *access {
	a := &access{grants: map[string]*grant{}}
	a.keys = newIssuerKeys(issuer, trust, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		clear(a.grants)
	})
	return a
}

func (a *access) check(token, audience string) (*grant, error) {
	g, err := a.grantOf(token)
	switch {
	case err != nil:
		return nil, err
	case g.audience != audience:
		return nil, denied("the token is for " + g.audience + ", and this store is " + audience)
	case now() >= g.expires:
		return nil, denied("the token has expired")
	}
	return g, nil
}

func (a *access) grantOf(token string) (*grant, error) {
	a.mutex.Lock()
	g := a.grants[token]
	a.mutex.Unlock()
	if g != nil {
		return g, nil
	}
	g, err := a.verify(token)
	if err == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if len(a.grants) >= remembered {
			clear(a.grants)
		}
		a.grants[token] = g
	}
	return g, err
}

func (a *access) verify(token string) (*grant, error) {
	var header struct {
		Alg string `json:"alg"`
		Kid string `json:"kid"`
	}
	var claims struct {
		Iss   string  `json:"iss"`
		Aud   string  `json:"aud"`
		Scope string  `json:"scope"`
		Exp   float64 `json:"exp"`
		Nbf   float64 `json:"nbf"`
	}
	parts := strings.Split(token, ".")
	if len(parts) != 3 || !decodePart(parts[0], &header) || header.Alg != "ES256" || !decodePart(parts[1], &claims) {
		return nil, denied("the token is missing or malformed")
	}
	key, err := a.keys.key(header.Kid)
	if err != nil {
		return nil, err
	}
	signature, _ := base64.RawURLEncoding.DecodeString(parts[2])
	digest := sha256.Sum256([]byte(token[:strings.LastIndexByte(token, '.')]))
	if len(signature) != 64 || !ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])) {
		return nil, denied("the token's signature is wrong")
	}
	if claims.Iss != a.keys.issuer || now() < claims.Nbf {
		return nil, denied("the token is from another issuer, or not yet valid")
	}
	g := &grant{audience: claims.Aud, expires: claims.Exp}
	for word := range strings.FieldsSeq(claims.Scope) {
		right, escaped, found := strings.Cut(strings.TrimPrefix(word, "storage."), ":/")
		if top, err := url.PathUnescape(escaped); found && err == nil {
			g.scopes = append(g.scopes, scope{right, strings.TrimRight(top, "/")})
		}
	}
	return g, nil
}

func decodePart(part string, into any) bool {
	text, err := base64.RawURLEncoding.DecodeString(part)
	return err == nil && json.Unmarshal(text, into) == nil
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
