package signature

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

// Chain verifies the signatures in an aws-chunked body, each of which covers the previous one.
type Chain struct {
	seed     *Signature
	previous string
}

// NewChain returns nil unless s is a verified signature of version 4. s may be nil.
func NewChain(s *Signature) *Chain {
	if s == nil || s.key == nil {
		return nil
	}
	return &Chain{seed: s, previous: s.value}
}

// VerifyChunk checks the signature of the next chunk, whose content has this SHA-256.
func (c *Chain) VerifyChunk(value string, digest []byte) error {
	prefix := appendLines(nil, algorithmV4+"-PAYLOAD", c.seed.timestamp, c.seed.scope, c.previous, emptySHA256)
	return c.verifyNext("a chunk", value, hex.AppendEncode(prefix, digest))
}

// VerifyTrailer checks the signature of the trailer, each of whose lines ends with a line feed.
func (c *Chain) VerifyTrailer(value, trailer string) error {
	prefix, digest := appendLines(nil, algorithmV4+"-TRAILER", c.seed.timestamp, c.seed.scope, c.previous), sha256.Sum256([]byte(trailer))
	return c.verifyNext("the trailer", value, hex.AppendEncode(prefix, digest[:]))
}

func (c *Chain) verifyNext(subject, value string, message []byte) error {
	if !c.seed.key.isSignature(value, message) {
		return s3error.SignatureDoesNotMatch.Errorf("the signature of %s does not match", subject)
	}
	c.previous = value
	return nil
}
