package collection

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// ErrUnknown reports a collection that was never created.
var ErrUnknown = errors.New("does not exist; create it with smalti admin collection create")

// LookUp is Find with an error for an unknown collection.
func (s *Set) LookUp(name string) (*protocol.Collection, error) {
	if settings := s.Find(name); settings != nil {
		return settings, nil
	}
	return nil, fmt.Errorf("collection %.80q %w", name, ErrUnknown)
}

// Configure returns the settings that request results in, without a revision.
func (s *Set) Configure(request *protocol.ConfigureCollectionRequest) (*protocol.Collection, error) {
	name, err := ParseName(request.GetName())
	if err != nil {
		return nil, err
	}
	previous, err := s.LookUp(name)
	next := &protocol.Collection{Name: name, IsPrivate: request.GetIsPrivate(), ReadKey: cmp.Or(previous.GetReadKey(), request.GetReadKey())}
	next.NamedTokens, next.ImportedVolumes = slices.Clone(previous.GetNamedTokens()), previous.GetImportedVolumes()
	if !request.GetCreates() {
		if err != nil {
			return nil, err
		}
		next = proto.CloneOf(previous)
		if key := request.GetReadKey(); key != "" && key != previous.ReadKey {
			if request.PreviousReadKey != previous.ReadKey {
				return nil, fmt.Errorf("another command has replaced the read key of collection %q", name)
			}
			next.ReadKey = key
		}
	}
	applyOptionalSettings(next, request)
	next.Revision = previous.GetRevision()
	if err := s.changeNamedTokens(next, request.GetTokenChange()); err != nil {
		return nil, err
	}
	switch {
	case request.GetCreates() && previous != nil && !proto.Equal(previous, next):
		return nil, fmt.Errorf("collection %q already exists, with other settings", FormatName(name))
	case previous == nil && s.Len() >= MaxCount:
		return nil, fmt.Errorf("the cluster has %d collections, which is the limit", MaxCount)
	}
	next.Revision = 0
	return next, checkSettings(next)
}

func applyOptionalSettings(settings *protocol.Collection, request *protocol.ConfigureCollectionRequest) {
	if request == nil {
		return
	}
	settings.TtlSeconds = *cmp.Or(request.TtlSeconds, &settings.TtlSeconds)
	settings.QuotaBytes = *cmp.Or(request.QuotaBytes, &settings.QuotaBytes)
	settings.CacheMaxAgeSeconds = cmp.Or(request.CacheMaxAgeSeconds, settings.CacheMaxAgeSeconds)
	if request.ResetsCacheMaxAge {
		settings.CacheMaxAgeSeconds = nil
	}
}

func checkSettings(settings *protocol.Collection) error {
	switch {
	case !settings.IsPrivate && settings.ReadKey != "":
		return fmt.Errorf("collection %q is not private, so it has no read key", FormatName(settings.Name))
	case settings.IsPrivate && len(settings.ReadKey) != readKeyLength:
		return fmt.Errorf("the read key has %d characters, expected %d", len(settings.ReadKey), readKeyLength)
	case settings.Name == "" && settings.TtlSeconds != 0:
		return errors.New("the default collection cannot have a ttl; create a collection, or give ttl in each assign")
	}
	return nil
}

// SelectClass returns the class of the volumes for an assign. A ttlSeconds of 0 selects that of the collection.
func SelectClass(settings *protocol.Collection, ttlSeconds uint32) (Class, error) {
	if limit := settings.TtlSeconds; limit != 0 && ttlSeconds > limit {
		return Class{}, fmt.Errorf("ttl %s exceeds the ttl %s of collection %q", FormatTTL(ttlSeconds), FormatTTL(limit), settings.Name)
	}
	return Class{settings.Name, settings.IsPrivate, cmp.Or(ttlSeconds, settings.TtlSeconds)}, nil
}
