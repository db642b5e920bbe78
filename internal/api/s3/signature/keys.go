package signature

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// KeyCache has recently used signing keys of version 4, each of which takes four HMACs to derive.
// The zero value is ready, and safe for concurrent use.
type KeyCache struct {
	slots [1024]atomic.Pointer[signingKey]
}

type signingKey struct {
	secret, scope string
	// macs has HMACs with this key, whose padded keys are already hashed.
	macs sync.Pool
}

func (c *KeyCache) getKey(secret, scope string) *signingKey {
	slot := &c.slots[xxh3.HashStringSeed(scope, xxh3.HashString(secret))%uint64(len(c.slots))]
	if key := slot.Load(); key != nil && key.scope == scope && key.secret == secret {
		return key
	}
	derived := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, derived)
		mac.Write([]byte(component))
		derived = mac.Sum(nil)
	}
	key := &signingKey{secret: secret, scope: strings.Clone(scope)}
	key.macs.New = func() any { return hmac.New(sha256.New, derived) }
	slot.Store(key)
	return key
}

func (k *signingKey) isSignature(hexSignature string, message []byte) bool {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(message)
	var expected [2 * sha256.Size]byte
	hex.Encode(expected[:], mac.Sum(nil))
	return hmac.Equal(expected[:], []byte(hexSignature))
}
