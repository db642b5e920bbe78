// Package collection has the rules of collections: their names, their settings, the classes
// of their volumes, read tokens and expiry. It has no clock and no I/O.
package collection

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// DefaultName is what users call the default collection. In messages and records, its name is empty.
const DefaultName = "default"

const nameRule = `up to 63 letters, digits, "_", "." and "-", with neither "." nor "-" first`

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,62}$`)

// ParseName returns the internal form of a name that a user typed. It refuses the names of reserved collections.
func ParseName(text string) (string, error) {
	name := strings.TrimSpace(text)
	if name == "" || name == DefaultName {
		return "", nil
	}
	if !namePattern.MatchString(name) {
		return "", fmt.Errorf("collection name %.80q is invalid: expected %s", text, nameRule)
	}
	return name, nil
}

// FormatName is the inverse of ParseName.
func FormatName(name string) string { return cmp.Or(name, DefaultName) }

// IsReserved reports whether the system itself owns the files of the collection.
func IsReserved(name string) bool {
	return name == protocol.ObjectCollection || name == protocol.UploadCollection || name == protocol.IndexCollection
}

// IsListed reports whether request asks for the files of a collection.
func IsListed(name string, request *protocol.ListFilesRequest) bool {
	if request.Collection != nil {
		return name == *request.Collection
	}
	return !IsReserved(name)
}

// Class is the comparable form of protocol.VolumeClass. Its zero value is that of a volume without collection and expiry.
type Class struct {
	Collection string
	IsPrivate  bool
	TTLSeconds uint32
}

// DecodeClass returns a class that shares no memory with encoded, which may be nil.
func DecodeClass(encoded *protocol.VolumeClass) Class {
	return Class{strings.Clone(encoded.GetCollection()), encoded.GetIsPrivate(), encoded.GetTtlSeconds()}
}

// Encode returns nil for the zero class, so that its records stay as in earlier cluster versions.
func (c Class) Encode() *protocol.VolumeClass {
	if c.IsZero() {
		return nil
	}
	return &protocol.VolumeClass{Collection: c.Collection, IsPrivate: c.IsPrivate, TtlSeconds: c.TTLSeconds}
}

// IsZero reports whether this is the class of assigns that name neither a collection nor a ttl.
func (c Class) IsZero() bool { return c == Class{} }
