// Package copystate decides what a replica knows about its copy of each file. It has no lock, goroutine, clock or I/O.
package copystate

// DigestSize is the length of a Digest.
const DigestSize = 16

// Digest is assignable to and from storage.Digest.
type Digest = [DigestSize]byte

// ContentID is a digest. Under a weak scheme, the keyed digest follows it.
type ContentID []byte

// Digest returns the digest that the store records.
func (c ContentID) Digest() Digest { return Digest(c) }

// KeyedDigest is empty unless the scheme is weak.
func (c ContentID) KeyedDigest() []byte { return c[min(len(c), DigestSize):] }
