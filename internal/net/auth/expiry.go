package auth

import (
	"crypto/tls"
	"slices"
	"sync"
	"time"
)

// expiryPeriod is the least time for which the use of a token is remembered. The most is twice that.
const expiryPeriod = time.Hour

// expiryTracker has, for each scope, the earliest expiry of the tokens that were used recently.
// Tokens are not stored, so only their use shows that a client depends on one.
type expiryTracker struct {
	mutex             sync.Mutex
	periodEnd         time.Time
	current, previous map[Scope]int64
}

func (t *expiryTracker) recordUse(scope Scope, expiresAt int64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked(now)
	if earliest, found := t.current[scope]; !found || expiresAt < earliest {
		t.current[scope] = expiresAt
	}
}

func (t *expiryTracker) advanceLocked(now time.Time) {
	if now.Before(t.periodEnd) {
		return
	}
	t.previous = t.current
	if now.Sub(t.periodEnd) >= expiryPeriod {
		t.previous = nil
	}
	t.current, t.periodEnd = map[Scope]int64{}, now.Add(expiryPeriod)
}

// GetTokenExpiries returns, for each scope but upload, the earliest expiry in Unix seconds of the
// authentic tokens that were presented in the last hour or two, expired ones included.
func (a *Authority) GetTokenExpiries() map[Scope]int64 {
	t := &a.expiries
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked(time.Now())
	expiries := map[Scope]int64{}
	for _, period := range []map[Scope]int64{t.previous, t.current} {
		for scope, expiresAt := range period {
			if earliest, found := expiries[scope]; !found || expiresAt < earliest {
				expiries[scope] = expiresAt
			}
		}
	}
	return expiries
}

// SetCertificateExpiry records when the first of the node's certificates expires.
func (a *Authority) SetCertificateExpiry(certificates []tls.Certificate) {
	first := slices.MinFunc(certificates, func(x, y tls.Certificate) int { return x.Leaf.NotAfter.Compare(y.Leaf.NotAfter) })
	a.certificateExpiry.Store(first.Leaf.NotAfter.Unix())
}

// GetCertificateExpiry returns that time in Unix seconds, or 0 for a node without credentials.
func (a *Authority) GetCertificateExpiry() int64 { return a.certificateExpiry.Load() }
