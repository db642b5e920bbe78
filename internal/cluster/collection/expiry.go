package collection

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// neverUnix marks the keys of an import volume that lie below expiring ones, and do not expire.
const neverUnix = math.MaxInt64

// Marks are the expiry marks of a volume, in the order of their keys. They are immutable.
type Marks []*protocol.ExpiryMark

// EndKey returns the lowest key that no mark covers.
func (m Marks) EndKey() uint32 {
	if len(m) == 0 {
		return 0
	}
	return m[len(m)-1].EndKey
}

// FindExpiry returns when key expires, or false if it does not.
func (m Marks) FindExpiry(key uint32) (expiresAtUnix int64, found bool) {
	index := sort.Search(len(m), func(index int) bool { return key < m[index].EndKey })
	if index == len(m) || m[index].ExpiresAtUnix == neverUnix {
		return 0, false
	}
	return m[index].ExpiresAtUnix, true
}

// HasExpired reports whether now has reached the expiry of key.
func (m Marks) HasExpired(key uint32, now time.Time) bool {
	expiresAtUnix, found := m.FindExpiry(key)
	return found && expiresAtUnix <= now.Unix()
}

// FindFirstKey returns the lowest key from which on none expires before minExpiresAtUnix.
func (m Marks) FindFirstKey(minExpiresAtUnix int64) uint32 {
	for len(m) > 0 && m[len(m)-1].ExpiresAtUnix >= minExpiresAtUnix {
		m = m[:len(m)-1]
	}
	return m.EndKey()
}

// Limit returns marks by which every key below endKey, which must be at least m.EndKey(), expires no later than expiresAtUnix.
func (m Marks) Limit(endKey uint32, expiresAtUnix int64) Marks {
	for len(m) > 0 && m[len(m)-1].ExpiresAtUnix >= expiresAtUnix {
		m = m[:len(m)-1]
	}
	if endKey <= m.EndKey() {
		return m
	}
	return append(slices.Clip(m), &protocol.ExpiryMark{EndKey: endKey, ExpiresAtUnix: expiresAtUnix})
}

// AddRange returns m with an expiry for the keys from firstKey, which must be at least m.EndKey(), up to endKey.
func (m Marks) AddRange(firstKey, endKey uint32, expiresAtUnix int64) Marks {
	if firstKey > m.EndKey() {
		m = append(slices.Clip(m), &protocol.ExpiryMark{EndKey: firstKey, ExpiresAtUnix: neverUnix})
	} else if len(m) > 0 && m[len(m)-1].ExpiresAtUnix == expiresAtUnix {
		m = m[:len(m)-1]
	}
	return append(slices.Clip(m), &protocol.ExpiryMark{EndKey: endKey, ExpiresAtUnix: expiresAtUnix})
}

// MergeExpired replaces the leading marks that have expired at nowUnix by the last of them.
func (m Marks) MergeExpired(nowUnix int64) Marks {
	for len(m) > 1 && max(m[0].ExpiresAtUnix, m[1].ExpiresAtUnix) <= nowUnix {
		m = m[1:]
	}
	return m
}

// A file may outlive its ttl by the longer of minTolerance and a hundredth of the ttl.
const (
	minTolerance     = 10 * time.Second
	toleranceDivisor = 100
)

// TTL returns the time from the assign of a file to its expiry, or 0.
func (c Class) TTL() time.Duration { return time.Duration(c.TTLSeconds) * time.Second }

func (c Class) getTolerance() time.Duration { return max(minTolerance, c.TTL()/toleranceDivisor) }

// KeyLifetime returns the least time for which the keys of a grant can be assigned.
func (c Class) KeyLifetime() time.Duration { return c.getTolerance() / 2 }

// ComputeGrantExpiry returns the expiry of keys that are granted at now. It is rounded up to a fifth of the tolerance, so
// that a volume has at most 500 unexpired marks. Three tenths of the tolerance remain for the delete and for clock skew.
func (c Class) ComputeGrantExpiry(now time.Time) (expiresAtUnix int64) {
	stepSeconds := int64(c.getTolerance() / 5 / time.Second)
	return (now.Add(c.KeyLifetime()+c.TTL()).Unix()/stepSeconds + 1) * stepSeconds
}

// ComputeImportExpiry returns the expiry of a file that another system stored at uploadTime. It is rounded up to half of the tolerance.
func ComputeImportExpiry(uploadTime time.Time, ttl time.Duration) (expiresAtUnix int64) {
	stepSeconds := int64(max(minTolerance, ttl/toleranceDivisor) / 2 / time.Second)
	return (uploadTime.Add(ttl).Unix()/stepSeconds + 1) * stepSeconds
}

// ComputeMinExpiry returns the earliest expiry that a key may have when it is assigned at now.
func (c Class) ComputeMinExpiry(now time.Time) (expiresAtUnix int64) {
	return now.Add(c.TTL()).Unix() + 1
}
