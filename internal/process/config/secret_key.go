package config

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
)

// SecretKeySize is the size of a key, in bytes. Its file has twice as many hex digits.
const SecretKeySize = 32

// GenerateSecretKey returns the content of a new key file.
func GenerateSecretKey() []byte {
	key := make([]byte, SecretKeySize)
	_, _ = rand.Read(key) // It never fails.
	return append(hex.AppendEncode(nil, key), '\n')
}

// ReadSecretKey reads a key file.
func ReadSecretKey(path string) ([SecretKeySize]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return [SecretKeySize]byte{}, err
	}
	key, err := hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(string(text), byteOrderMark)))
	if err != nil || len(key) != SecretKeySize {
		return [SecretKeySize]byte{}, fmt.Errorf("%s is not a key file: expected %d hex digits", path, 2*SecretKeySize)
	}
	return [SecretKeySize]byte(key), nil
}
