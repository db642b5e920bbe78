package fileid

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// SecretSize is the length of a volume's secret.
const SecretSize = 16

// Signer issues and verifies the ids of one volume. The MAC is the first half of
// one AES-128 block: on inputs of one fixed length, a block cipher is a
// pseudorandom function. A Signer is safe for concurrent use.
type Signer struct {
	volume uint32
	cipher cipher.Block
}

// NewSigner returns the signer of a volume. It panics unless secret has SecretSize bytes.
func NewSigner(volume uint32, secret []byte) Signer {
	block, err := aes.NewCipher(secret)
	if err != nil || len(secret) != SecretSize {
		panic(fmt.Sprintf("secret of volume %d has %d bytes, expected %d", volume, len(secret), SecretSize))
	}
	return Signer{volume: volume, cipher: block}
}

// Sign returns the id of the batchCount keys that start at baseKey.
func (s Signer) Sign(baseKey uint32, batchCount uint8) ID {
	var block [aes.BlockSize]byte
	binary.BigEndian.PutUint32(block[0:], s.volume)
	binary.BigEndian.PutUint32(block[4:], baseKey)
	block[8] = batchCount
	s.cipher.Encrypt(block[:], block[:])
	return ID{Volume: s.volume, BaseKey: baseKey, BatchCount: batchCount, MAC: binary.BigEndian.Uint64(block[:])}
}

// Verify reports whether id was issued for this volume.
func (s Signer) Verify(id ID) bool {
	return id.Volume == s.volume && !id.IsNeedle && id.BatchIndex < id.BatchCount && id.MAC == s.Sign(id.BaseKey, id.BatchCount).MAC
}
