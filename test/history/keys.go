package history

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math/bits"
	"os"
)

// keySet is a sparse bitmap.
type keySet map[uint64]uint64

func (s keySet) add(key uint64)           { s[key/64] |= 1 << (key % 64) }
func (s keySet) contains(key uint64) bool { return s[key/64]&(1<<(key%64)) != 0 }

// GrantedKeys holds the keys that a history's assigns granted, by volume. It is all
// that recorders with separate clocks can compare.
type GrantedKeys map[uint32]keySet

// GetGrantedKeys may be called once the checker has finished.
func (c *Checker) GetGrantedKeys() GrantedKeys {
	keys := GrantedKeys{}
	for id, volume := range c.volumes {
		keys[id] = volume.grantedKeys
	}
	return keys
}

// CountShared returns the number of file ids that are in both sets.
func (k GrantedKeys) CountShared(other GrantedKeys) (keyCount int) {
	for volume, keys := range k {
		for index, word := range keys {
			keyCount += bits.OnesCount64(word & other[volume][index])
		}
	}
	return keyCount
}

// WriteFile saves the keys for ReadGrantedKeys.
func (k GrantedKeys) WriteFile(path string) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(k); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}

// ReadGrantedKeys reads a file that GrantedKeys.WriteFile wrote.
func ReadGrantedKeys(path string) (keys GrantedKeys, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&keys); err != nil {
		return nil, fmt.Errorf("read keys %s: %w", path, err)
	}
	return keys, nil
}
