package indexnode

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// MaxSecretSize is the longest secret of an access key, in bytes. Its ciphertext fills schema.AccessKey.Secret.
const MaxSecretSize = 68

// SecretKey encrypts the secrets of access keys with AES-256-GCM before they enter the log, so no disk
// and no archive has them in plaintext. A signature needs the secret itself, so a hash would not do.
type SecretKey [32]byte

func (k *SecretKey) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:])                // It fails only for other key sizes.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for other ciphers.
	return aead
}

func (k *SecretKey) computeFingerprint() uint64 {
	sum := sha256.Sum256(k[:])
	return binary.BigEndian.Uint64(sum[:])
}

func (k *SecretKey) encryptSecret(key *schema.AccessKey) error {
	if len(key.Secret) == 0 || len(key.Secret) > MaxSecretSize {
		return rpc.Errorf(rpc.InvalidArgument, "secret has %d bytes, expected 1 to %d", len(key.Secret), MaxSecretSize)
	}
	key.Secret = base64.RawStdEncoding.EncodeToString(k.newCipher().Seal(nil, nil, []byte(key.Secret), []byte(key.Id)))
	return nil
}

func (k *SecretKey) decryptSecret(key *schema.AccessKey) error {
	secret, err := base64.RawStdEncoding.DecodeString(key.Secret)
	if err == nil {
		secret, err = k.newCipher().Open(nil, nil, secret, []byte(key.Id))
	}
	if err != nil {
		return rpc.Errorf(rpc.Internal, "access key %q was created with another --secret-key-file than this index node has: %w", key.Id, err)
	}
	key.Secret = string(secret)
	return nil
}

// maxUndecryptableKeyCount bounds the ids in a status.
const maxUndecryptableKeyCount = 3

// listUndecryptableKeys returns the ids of the first access keys in reader that were created with another key than k.
func (k *SecretKey) listUndecryptableKeys(reader names.Reader) (ids []string, err error) {
	for marker, isTruncated := []byte(nil), true; isTruncated; {
		page, err := names.RunQuery(reader, &schema.Query{Kind: &schema.Query_ListAccessKeys{
			ListAccessKeys: &schema.ListAccessKeys{Marker: marker, Limit: schema.MaxItemCount},
		}})
		if err != nil {
			return nil, err
		}
		for _, listed := range page.AccessKeys { // A listing omits the secrets.
			result, err := names.RunQuery(reader, &schema.Query{Kind: &schema.Query_GetAccessKey{GetAccessKey: &schema.GetAccessKey{Id: listed.Id}}})
			if err != nil {
				return nil, err
			}
			if len(result.AccessKeys) > 0 && k.decryptSecret(result.AccessKeys[0]) != nil {
				if ids = append(ids, listed.Id); len(ids) == maxUndecryptableKeyCount {
					return ids, nil
				}
			}
		}
		marker, isTruncated = page.NextMarker, page.IsTruncated
	}
	return ids, nil
}
