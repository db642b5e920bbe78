// Package repository has the format of a backup: its encrypted objects, its segments, and the manifests that make a generation
// complete. docs/formats/backup.md describes it.
//
// No lock protects a target. An object is written once, under a name with its generation, and a generation is committed by
// the exclusive creation of its manifest. Only the cleanup after a commit deletes objects, and only those of that or earlier
// generations which its manifest lacks. No later manifest can have those, so a paused or duplicate process harms nothing.
package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/tink-crypto/tink-go/v2/streamingaead/subtle"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

const (
	headerName    = "smalti-backup.json"
	formatVersion = 1
	// KeySize is the length of the operator's key, in bytes.
	KeySize = 32
	// An encrypted object is a header, and blocks of cipherBlockSize bytes that each end with a tag. The header counts as part of the first.
	cipherBlockSize  = 64 << 10
	cipherHeaderSize = 1 + KeySize + subtle.AESGCMHKDFNoncePrefixSizeInBytes
	cipherTagSize    = subtle.AESGCMHKDFTagSizeInBytes
)

// The errors of this package, for errors.Is.
var (
	// ErrDamaged means that an object is missing, truncated, corrupt or on a failed medium. The text says which.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrUnreadable means that the target refuses one object. That may end, so it never justifies giving up data.
	ErrUnreadable = errors.New("an object of the backup is unreadable")
	ErrWrongKey   = errors.New("the encryption key is not the one of this backup")
	ErrNoBackup   = errors.New("the location has no complete backup")
)

// IsObjectFailure reports whether err concerns only one object, so that a command can continue with the other volumes.
func IsObjectFailure(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable)
}

// header is the only object that is not encrypted.
type header struct {
	Format int    `json:"format"`
	ID     string `json:"id"`
	// Cluster is the incarnation of the metadata log, in hex.
	Cluster string `json:"cluster"`
	// KeyCheck tells a wrong key from damage, and Checksum tells damage of the header from a wrong key.
	KeyCheck []byte `json:"keyCheck"`
	Checksum uint32 `json:"checksum"`
}

func (h header) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s %s %x", h.Format, h.ID, h.Cluster, h.KeyCheck))
}

func (h header) deriveKey(key [KeySize]byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, key[:], []byte(h.ID), "smalti backup "+purpose, KeySize) // It fails only for other lengths.
	return derived
}

// Repository is the backups of one cluster at one target. It is safe for concurrent use.
type Repository struct {
	target target.Target
	header header
	cipher *subtle.AESGCMHKDF
	// readGeneration is that of the last manifest that was read.
	readGeneration atomic.Uint64
}

// Open fails with ErrNoBackup, ErrWrongKey or ErrDamaged unless objects has a repository for key.
func Open(ctx context.Context, objects target.Target, key [KeySize]byte) (*Repository, error) {
	encoded, err := objects.Get(ctx, headerName)
	if errors.Is(err, fs.ErrNotExist) {
		err = objects.List(ctx, manifestDirectory, func(string) error { return fmt.Errorf("%w: %s is missing", ErrDamaged, headerName) })
		return nil, cmp.Or(err, ErrNoBackup)
	} else if err != nil {
		return nil, err
	}
	r := &Repository{target: target.RequireMarker(objects, headerName, encoded)}
	switch err := json.Unmarshal(encoded, &r.header); {
	case err != nil || r.header.Checksum != r.header.computeChecksum():
		return nil, fmt.Errorf("%w: %s is truncated or corrupt", ErrDamaged, headerName)
	case r.header.Format != formatVersion:
		return nil, fmt.Errorf("the backup has format %d, but this release reads format %d", r.header.Format, formatVersion)
	case !hmac.Equal(r.header.KeyCheck, r.header.deriveKey(key, "key check")):
		return nil, ErrWrongKey
	}
	r.cipher, err = subtle.NewAESGCMHKDF(r.header.deriveKey(key, "objects"), "SHA256", KeySize, cipherBlockSize, 0)
	return r, err
}

// OpenForCluster is Open for the backups of the cluster with incarnation. It refuses the repository of another cluster.
func OpenForCluster(ctx context.Context, objects target.Target, key [KeySize]byte, incarnation uint64) (*Repository, error) {
	r, err := Open(ctx, objects, key)
	if err == nil && r.header.Cluster != formatIncarnation(incarnation) {
		return nil, errors.New("the target has the backup of another cluster; a new or restored cluster needs a target of its own")
	}
	return r, err
}

// OpenOrCreate is OpenForCluster, but creates the repository if objects has none.
func OpenOrCreate(ctx context.Context, objects target.Target, key [KeySize]byte, incarnation uint64) (*Repository, error) {
	r, err := OpenForCluster(ctx, objects, key, incarnation)
	if !errors.Is(err, ErrNoBackup) {
		return r, err
	}
	created := header{Format: formatVersion, ID: rand.Text(), Cluster: formatIncarnation(incarnation)}
	created.KeyCheck = created.deriveKey(key, "key check")
	created.Checksum = created.computeChecksum()
	encoded, _ := json.Marshal(created) // It fails only for other types.
	if err := objects.Create(ctx, headerName, encoded); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return OpenForCluster(ctx, objects, key, incarnation)
}

// GetID returns a random text that only the copies of this repository share.
func (r *Repository) GetID() string { return r.header.ID }

func formatIncarnation(incarnation uint64) string { return fmt.Sprintf("%016x", incarnation) }

func getCiphertextLength(plaintextLength uint64) uint64 {
	const blockCapacity = cipherBlockSize - cipherTagSize
	length := cipherHeaderSize + plaintextLength
	return length + (length+blockCapacity-1)/blockCapacity*cipherTagSize
}

// encrypt appends to buffer. The name is authenticated, so no object can stand in for another.
func (r *Repository) encrypt(buffer []byte, name string, plaintext []byte) ([]byte, error) {
	ciphertext := bytes.NewBuffer(buffer)
	ciphertext.Grow(int(getCiphertextLength(uint64(len(plaintext)))))
	writer, err := r.cipher.NewEncryptingWriter(ciphertext, []byte(name))
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	err = cmp.Or(err, writer.Close())
	return ciphertext.Bytes(), err
}

// WriteObject encrypts and stores plaintext.
func (r *Repository) WriteObject(ctx context.Context, name string, plaintext []byte) (*ObjectRef, error) {
	ciphertext, err := r.encrypt(nil, name, plaintext)
	if err != nil {
		return nil, err
	}
	return &ObjectRef{Name: name, Length: uint64(len(plaintext))}, r.target.Put(ctx, name, ciphertext)
}

// ReadObject returns no byte of an object unless all are authentic.
func (r *Repository) ReadObject(ctx context.Context, object *ObjectRef) ([]byte, error) {
	ciphertext, err := r.fetchObject(ctx, object.GetName())
	if err != nil {
		return nil, err
	}
	if expectedLength := getCiphertextLength(object.Length); uint64(len(ciphertext)) < expectedLength {
		return nil, fmt.Errorf("%w: %s is truncated: it has %d bytes, expected %d", ErrDamaged, object.Name, len(ciphertext), expectedLength)
	}
	return r.decrypt(object.Name, ciphertext, "corrupt")
}

// isMediumError reports whether err is that of a bad sector, or of a file system's failed checksum.
func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// getObject blames a failure on the object only if the target supplies the header after it.
// Two medium errors are then ErrDamaged, and any other error is ErrUnreadable.
func (r *Repository) getObject(ctx context.Context, name string) (ciphertext []byte, err error) {
	isDefinite := func(err error) bool {
		return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, target.ErrUnavailable) || ctx.Err() != nil
	}
	for range 2 {
		if ciphertext, err = r.target.Get(ctx, name); isDefinite(err) {
			return ciphertext, err
		}
		if _, headerErr := r.target.Get(ctx, headerName); headerErr != nil {
			return nil, err
		}
		if !isMediumError(err) {
			return nil, fmt.Errorf("%w: %s: %s", ErrUnreadable, name, err.Error())
		}
	}
	return nil, fmt.Errorf("%w: %s is unreadable: %s", ErrDamaged, name, err.Error())
}

func (r *Repository) fetchObject(ctx context.Context, name string) ([]byte, error) {
	ciphertext, err := r.getObject(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return ciphertext, err
	}
	// The cleanup of a later generation may have deleted it.
	if last, err := r.FindLastGeneration(ctx); err != nil || last > r.readGeneration.Load() {
		return nil, cmp.Or(err, ErrSuperseded)
	}
	return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, name)
}

// decrypt overwrites ciphertext: the reader has copied each block before it returns the block's plaintext, which is shorter.
func (r *Repository) decrypt(name string, ciphertext []byte, cause string) ([]byte, error) {
	reader, err := r.cipher.NewDecryptingReader(bytes.NewReader(ciphertext), []byte(name))
	length := 0
	for err == nil {
		var count int
		count, err = reader.Read(ciphertext[length:])
		length += count
	}
	// The library reports io.EOF also for some truncations.
	if !errors.Is(err, io.EOF) || getCiphertextLength(uint64(length)) != uint64(len(ciphertext)) {
		return nil, fmt.Errorf("%w: %s is %s: it fails its authentication", ErrDamaged, name, cause)
	}
	return ciphertext[:length], nil
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func (r *Repository) writeMessage(ctx context.Context, name string, content message) (*ObjectRef, error) {
	plaintext, err := content.MarshalVT()
	if err != nil {
		return nil, err
	}
	return r.WriteObject(ctx, name, plaintext)
}

// readMessage reads an object whose length is not known.
func (r *Repository) readMessage(ctx context.Context, name string, content message) error {
	data, err := r.fetchObject(ctx, name)
	if err == nil {
		data, err = r.decrypt(name, data, "truncated or corrupt")
	}
	if err != nil {
		return err
	}
	return decodeMessage(name, data, content)
}

func decodeMessage(name string, plaintext []byte, content message) error {
	if err := content.UnmarshalVT(plaintext); err != nil {
		return fmt.Errorf("%w: %s is malformed: %w", ErrDamaged, name, err)
	}
	return nil
}
