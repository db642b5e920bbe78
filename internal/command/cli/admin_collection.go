package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// seconds is a flag whose units include days, weeks, months and years.
type seconds uint32

func (s *seconds) UnmarshalText(text []byte) error {
	count, err := collection.ParseSeconds(string(text))
	*s = seconds(count)
	return err
}

func (s seconds) toDuration() time.Duration { return time.Duration(s) * time.Second }

// cacheMaxAge is seconds, or "default" for the setting of the nodes.
type cacheMaxAge struct {
	seconds *seconds // nil for "default"
}

func (c *cacheMaxAge) UnmarshalText(text []byte) error {
	if strings.EqualFold(strings.TrimSpace(string(text)), "default") {
		return nil
	}
	c.seconds = new(seconds)
	return c.seconds.UnmarshalText(text)
}

type collectionCommand struct {
	Create createCollectionCommand `cmd:"" help:"Create a collection."`
	Set    setCollectionCommand    `cmd:"" help:"Change the settings of a collection."`
	List   listCollectionsCommand  `cmd:"" help:"List the collections and their usage."`
	Key    collectionKeyCommand    `cmd:"" help:"Print or replace the key that signs the read tokens of a private collection."`
}

func (*collectionCommand) Help() string {
	return `Examples:

    smalti admin collection create stories --private --ttl 24h
    smalti admin collection set default --cache-max-age 10m
    smalti admin collection key stories --replace`
}

type collectionFlags struct {
	Name        string       `arg:"" help:"Name of the collection."`
	TTL         *seconds     `name:"ttl" env:"-" placeholder:"DURATION" help:"Delete each file this long after its assign, such as 90s or 30d; 0 for never. Earlier files keep their expiry."`
	Quota       *config.Size `env:"-" placeholder:"SIZE" help:"Refuse assigns once the live files have this size; 0 for no limit."`
	CacheMaxAge *cacheMaxAge `env:"-" placeholder:"DURATION" help:"How long a cache may keep a file. It replaces the setting of the nodes; \"default\" restores that."`
}

func (f *collectionFlags) buildRequest() *protocol.ConfigureCollectionRequest {
	request := &protocol.ConfigureCollectionRequest{Name: f.Name, TtlSeconds: (*uint32)(f.TTL)}
	if f.CacheMaxAge != nil {
		request.CacheMaxAgeSeconds, request.ResetsCacheMaxAge = (*uint32)(f.CacheMaxAge.seconds), f.CacheMaxAge.seconds == nil
	}
	if f.Quota != nil {
		request.QuotaBytes = new(uint64(*f.Quota))
	}
	return request
}

type createCollectionCommand struct {
	collectionFlags
	Private bool `env:"-" help:"Require a read token for each file. This can never be changed."`
}

func (c *createCollectionCommand) Run(ctx context.Context, s *adminSession) error {
	request := c.buildRequest()
	if request.Creates, request.IsPrivate = true, c.Private; c.Private {
		request.ReadKey = collection.GenerateReadKey()
	}
	return s.configureCollection(ctx, request)
}

type setCollectionCommand struct{ collectionFlags }

func (c *setCollectionCommand) Run(ctx context.Context, s *adminSession) error {
	if c.TTL == nil && c.Quota == nil && c.CacheMaxAge == nil {
		return rpc.Errorf(rpc.InvalidArgument, "expected --ttl, --quota or --cache-max-age")
	}
	return s.configureCollection(ctx, c.buildRequest())
}

func (s *adminSession) configureCollection(ctx context.Context, request *protocol.ConfigureCollectionRequest) error {
	if request.Name == "" {
		return rpc.Errorf(rpc.InvalidArgument, "the name of the collection is empty; the default collection is named %q", collection.DefaultName)
	}
	settings, err := callProcedure(ctx, s.session, protocol.ConfigureCollection, request)
	if err != nil {
		return err
	}
	if s.isJSON {
		return printJSON(newSettingsRecord(settings))
	}
	t := newTable(settingsHeadings...)
	t.addRow(formatSettings(settings)...)
	return t.Flush()
}

type collectionKeyCommand struct {
	Name    string `arg:"" help:"Name of the collection."`
	Replace bool   `env:"-" help:"Generate a new key. That revokes every read token of the collection at once."`
}

func (c *collectionKeyCommand) Run(ctx context.Context, s *adminSession) error {
	name, err := collection.ParseName(c.Name)
	if err != nil {
		return MarkUsageError(err)
	}
	settings, err := callProcedure(ctx, s.session, protocol.GetCollection, &protocol.CollectionName{Name: name})
	if err == nil && !settings.IsPrivate {
		return rpc.Errorf(rpc.InvalidArgument, "collection %q is not private, so it has no read key", c.Name)
	} else if err == nil && c.Replace {
		request := &protocol.ConfigureCollectionRequest{Name: name, ReadKey: collection.GenerateReadKey(), PreviousReadKey: settings.ReadKey}
		settings, err = callProcedure(ctx, s.session, protocol.ConfigureCollection, request)
	}
	if err != nil {
		return err
	}
	if s.isJSON {
		return printJSON(map[string]string{"name": name, "readKey": settings.ReadKey})
	}
	_, err = fmt.Println(settings.ReadKey)
	return err
}

type settingsRecord struct {
	Name               string  `json:"name"`
	IsPrivate          bool    `json:"isPrivate"`
	TTLSeconds         uint32  `json:"ttlSeconds"`
	QuotaBytes         uint64  `json:"quotaBytes"`
	CacheMaxAgeSeconds *uint32 `json:"cacheMaxAgeSeconds"`
}

func newSettingsRecord(settings *protocol.Collection) settingsRecord {
	return settingsRecord{collection.FormatName(settings.Name), settings.IsPrivate, settings.TtlSeconds, settings.QuotaBytes, settings.CacheMaxAgeSeconds}
}

type collectionRecord struct {
	settingsRecord
	FileCount           uint64 `json:"fileCount"`
	ByteCount           uint64 `json:"byteCount"`
	VolumeCount         uint32 `json:"volumeCount"`
	WritableVolumeCount uint32 `json:"writableVolumeCount"`
}

type listCollectionsCommand struct{}

func (*listCollectionsCommand) Run(ctx context.Context, s *adminSession) error {
	response, err := callProcedure(ctx, s.session, protocol.ListCollections, new(protocol.Empty))
	if err != nil {
		return err
	}
	if !s.isJSON {
		return printCollections(response.Collections)
	}
	records := make([]collectionRecord, len(response.Collections))
	for index, status := range response.Collections {
		records[index] = collectionRecord{newSettingsRecord(status.Settings), status.FileCount, status.ByteCount, status.VolumeCount, status.WritableVolumeCount}
	}
	return printJSON(records)
}

var settingsHeadings = []any{"COLLECTION", "ACCESS", "TTL", "CACHE", "QUOTA"}

func formatSettings(settings *protocol.Collection) []any {
	access, ttl, cacheMaxAge, quota := "public", "-", "-", "-"
	if settings.IsPrivate {
		access = "private"
	}
	if settings.TtlSeconds != 0 {
		ttl = collection.FormatTTL(settings.TtlSeconds)
	}
	if settings.CacheMaxAgeSeconds != nil {
		cacheMaxAge = collection.FormatTTL(*settings.CacheMaxAgeSeconds)
	}
	if settings.QuotaBytes != 0 {
		quota = humanize.IBytes(settings.QuotaBytes)
	}
	return []any{collection.FormatName(settings.Name), access, ttl, cacheMaxAge, quota}
}

func printCollections(statuses []*protocol.CollectionStatus) error {
	t := newTable(append(settingsHeadings, "SIZE", "FILES", "VOLUMES")...)
	for _, status := range statuses {
		t.addRow(append(formatSettings(status.Settings), humanize.IBytes(status.ByteCount), humanize.Comma(int64(status.FileCount)), status.VolumeCount)...)
	}
	return t.Flush()
}

// maxStatusCollectionCount keeps the output of "smalti status" short.
const maxStatusCollectionCount = 10

// printLargestCollections prints nothing for a cluster that uses only the default collection.
func printLargestCollections(statuses []*protocol.CollectionStatus) error {
	if len(statuses) < 2 {
		return nil
	}
	slices.SortStableFunc(statuses, func(a, b *protocol.CollectionStatus) int { return cmp.Compare(b.ByteCount, a.ByteCount) })
	defer fmt.Println()
	return printCollections(statuses[:min(len(statuses), maxStatusCollectionCount)])
}
