// The keys that the issuer publishes, found through OpenID Connect discovery.

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"encoding/base64"
	"encoding/json/v2"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

const refetchAfter = 250 * time.Millisecond // Unknown key ids must not flood the issuer.

type issuerKeys struct {
	issuer       string
	web          http.Client
	onWithdrawal func()
	mutex        sync.Mutex
	byID         map[string]*ecdsa.PublicKey
	fetchedAt    time.Time
	fetchError   error
}

func newIssuerKeys(issuer string, trust *tls.Config, onWithdrawal func()) *issuerKeys {
	transport := &http.Transport{TLSClientConfig: trust.Clone(), DisableKeepAlives: true}
	web := http.Client{Transport: transport, Timeout: 5 * time.Second}
	return &issuerKeys{issuer: issuer, web: web, onWithdrawal: onWithdrawal}
}

func (k *issuerKeys) key(id string) (*ecdsa.PublicKey, error) {
	asked := time.Now()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.byID[id] == nil && k.fetchedAt.Before(asked) {
		time.Sleep(time.Until(k.fetchedAt.Add(refetchAfter)))
		k.fetchedAt = time.Now()
		k.fetchError = k.refresh()
	}
	switch {
	case k.byID[id] != nil:
		return k.byID[id], nil
	case k.fetchError != nil:
		return nil, refusal{503, "cannot get the keys of " + k.issuer + ": " + k.fetchError.Error()}
	}
	return nil, denied("the issuer does not list the token's key")
}

func (k *issuerKeys) refresh() error {
	var discovery struct{ JwksURI string }
	var published struct{ Keys []struct{ Kid, X, Y string } }
	if err := k.fetch(k.issuer+"/.well-known/openid-configuration", &discovery); err != nil {
		return err
	}
	if err := k.fetch(discovery.JwksURI, &published); err != nil {
		return err
	}
	fresh := map[string]*ecdsa.PublicKey{}
	for _, each := range published.Keys {
		if each.X == "" { // An RSA key, which is for other kinds of store.
			continue
		}
		x, _ := base64.RawURLEncoding.DecodeString(each.X)
		y, _ := base64.RawURLEncoding.DecodeString(each.Y)
		fresh[each.Kid], _ = ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, x, y))
	}
	for id := range k.byID {
		if fresh[id] == nil {
			k.onWithdrawal()
		}
	}
	k.byID = fresh
	return nil
}

func (k *issuerKeys) fetch(url string, into any) error {
	reply, err := k.web.Get(url)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != 200 {
		return errors.New(reply.Status)
	}
	return json.UnmarshalRead(reply.Body, into, json.MatchCaseInsensitiveNames(true))
}
