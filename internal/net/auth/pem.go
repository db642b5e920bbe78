package auth

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// readPEM refuses a file with a truncated or damaged block, which pem.Decode would skip.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	blockCount := 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	const marker = "-----BEGIN"
	markerCount := 0
	for line := range bytes.Lines(text) {
		if bytes.HasPrefix(line, []byte(marker)) || bytes.HasPrefix([]byte(marker), line) {
			markerCount++
		}
	}
	// A block whose first line is damaged still has its last.
	markerCount = max(markerCount, bytes.Count(text, []byte("\n-----END")))
	if blockCount < markerCount {
		return nil, fmt.Errorf("%s is truncated or damaged: %d of its %d PEM blocks are complete", path, blockCount, markerCount)
	}
	return text, nil
}

// ReadKeyPair is tls.LoadX509KeyPair, except that it refuses a damaged chain.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := readPEM(certificatePath)
	key, keyErr := readPEM(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
