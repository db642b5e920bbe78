package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"hash"
	"strconv"
	"sync"
)

const (
	secretSize       = 32
	keyBlockType     = "SMALTI TOKEN KEY"
	generationHeader = "Generation"
)

// Key is a secret that signs tokens.
type Key struct {
	// Generation orders the keys of a rotation.
	Generation int

	id     uint32
	secret []byte
	states sync.Pool // of *macState; keying an HMAC costs more than the MAC of a token
}

// macState holds the buffers too, because arguments of hash.Hash methods escape to the heap.
type macState struct {
	hash   hash.Hash
	input  [claimsSize]byte
	output [sha256.Size]byte
}

// GenerateKey returns a new random key.
func GenerateKey() *Key {
	secret := make([]byte, secretSize)
	rand.Read(secret)
	return newKey(secret)
}

func newKey(secret []byte) *Key {
	digest := sha256.Sum256(secret)
	key := &Key{id: binary.BigEndian.Uint32(digest[:]), secret: secret}
	key.states.New = func() any { return &macState{hash: hmac.New(sha256.New, secret)} }
	return key
}

// String returns the key's id, which is not secret.
func (k *Key) String() string { return fmt.Sprintf("%08x", k.id) }

func (k *Key) computeMAC(input [claimsSize]byte) [macSize]byte {
	state := k.states.Get().(*macState)
	defer k.states.Put(state)
	state.input = input
	state.hash.Reset()
	state.hash.Write(state.input[:])
	return [macSize]byte(state.hash.Sum(state.output[:0]))
}

// EncodeKeys returns the content of a key file: one PEM block per key, in order.
func EncodeKeys(keys []*Key) []byte {
	var text []byte
	for _, key := range keys {
		headers := map[string]string{generationHeader: strconv.Itoa(key.Generation)}
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Headers: headers, Bytes: key.secret})...)
	}
	return text
}

// ReadKeys reads a file that EncodeKeys wrote. It returns at least one key or an error.
func ReadKeys(path string) ([]*Key, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, fmt.Errorf("read token keys: %w", err)
	}
	var keys []*Key
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != keyBlockType || len(block.Bytes) != secretSize {
			return nil, fmt.Errorf("%s: block %d is a %q of %d bytes, expected a %q of %d bytes",
				path, len(keys)+1, block.Type, len(block.Bytes), keyBlockType, secretSize)
		}
		key := newKey(block.Bytes)
		if key.Generation, err = strconv.Atoi(block.Headers[generationHeader]); err != nil {
			return nil, fmt.Errorf("%s: block %d: header %s: %w", path, len(keys)+1, generationHeader, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s: no PEM block of type %q", path, keyBlockType)
	}
	return keys, nil
}
