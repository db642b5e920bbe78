package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// maxHeaderLength exceeds that of a record with the longest name and content type.
const maxHeaderLength = 129 << 10

// storedStripe is the shards of one stripe that the disks have. It implements stripe.Shards.
type storedStripe struct {
	// Descriptor is nil if no shard and no index replica has an intact one.
	*stripeclient.Descriptor
	// stores is by shard index.
	stores map[int][]*shardstore.Store
	// damage says why the last descriptor could not be read.
	damage error
}

// findStripes returns the stripes with a descriptor, the newest first, and describes the shards that nothing identifies.
func findStripes(disks []disk) (stripes []*storedStripe, gaps []string) {
	byID := map[shard.StripeID]*storedStripe{}
	findStripe := func(id shard.StripeID) *storedStripe {
		if byID[id] == nil {
			byID[id] = &storedStripe{stores: map[int][]*shardstore.Store{}}
		}
		return byID[id]
	}
	for _, d := range disks {
		for _, descriptor := range d.readManifests() {
			findStripe(descriptor.ID).Descriptor = descriptor
		}
		store := shardstore.New(d.Guard(), d.Directory())
		ids, err := store.ListShardFiles()
		if err != nil {
			gaps = append(gaps, fmt.Sprintf("%s: list the shards: %v", d.Directory(), err))
		}
		for _, id := range ids {
			findStripe(id.Stripe).addShard(store, id)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(byID), func(a, b shard.StripeID) int { return bytes.Compare(a[:], b[:]) }) {
		if found := byID[id]; found.Descriptor != nil {
			stripes = append(stripes, found)
		} else {
			gaps = append(gaps, fmt.Sprintf("no shard of stripe %s has an intact descriptor: %v", id, found.damage))
		}
	}
	slices.SortStableFunc(stripes, func(a, b *storedStripe) int { return cmp.Compare(b.Volume.Epoch, a.Volume.Epoch) })
	return stripes, gaps
}

// readManifests returns the descriptors that the index replicas of d have of their active stripes.
func (d disk) readManifests() (descriptors []*stripeclient.Descriptor) {
	for _, store := range d.ListReplicas() {
		placement := d.catalog.GetVolume(store.ID().Volume).GetStripe()
		if placement == nil {
			continue
		}
		encoded, _ := d.Guard().ReadFile(filepath.Join(d.Directory(), store.ID().String()+stripeclient.ManifestSuffix)) // The digest covers an error.
		if descriptor := stripeclient.DecodeManifestFile(encoded, placement); descriptor != nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

func (s *storedStripe) addShard(store *shardstore.Store, id shard.ID) {
	s.stores[id.Index] = append(s.stores[id.Index], store)
	if s.Descriptor != nil {
		return
	}
	var encoded []byte
	if encoded, _, s.damage = store.ReadDescriptor(id); s.damage == nil {
		s.Descriptor, s.damage = stripeclient.DecodeDescriptor(encoded)
	}
}

// ReadBlocks prefers a copy of the shard in which all of blocks are valid.
func (s *storedStripe) ReadBlocks(_ context.Context, id shard.ID, firstIndex int64, blocks []byte) error {
	err := fmt.Errorf("shard %d: %w", id.Index, fs.ErrNotExist)
	for _, store := range s.stores[id.Index] {
		err = store.ReadBlocks(id, firstIndex, blocks)
		isValid := err == nil
		for index := 0; isValid && index < len(blocks)/shard.BlockSize; index++ {
			isValid = id.IsBlockValid(firstIndex+int64(index), shard.GetBlock(blocks, index))
		}
		if isValid {
			break
		}
	}
	return err
}

func (s *storedStripe) formatSource() string {
	return fmt.Sprintf("stripe %s, of whose %d shards the directories have %d", s.ID, s.Code.ShardCount(), len(s.stores))
}

// readRecord passes the header and the content of record to use. It fetches only the first maxLength bytes of the record.
func (s *storedStripe) readRecord(ctx context.Context, record image.Record, maxLength int64, use func(image.Header, io.Reader) error) error {
	source, err := s.OpenRange(ctx, stripe.Access{Shards: s}, record.Offset, min(record.Length, maxLength))
	if err != nil {
		return sourceError{err}
	}
	defer source.Close()
	header, content, err := image.OpenRecord(source, record)
	if err != nil {
		return sourceError{err}
	}
	return use(header, sourceReader{content})
}

// sourceReader marks its errors as sourceError.
type sourceReader struct{ io.Reader }

func (r sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF {
		return count, sourceError{err}
	}
	return count, err
}

// findEncodedCopy returns the copy that record locates. An encoder takes only committed content.
func (s *storedStripe) findEncodedCopy(ctx context.Context, record image.Record) (found storedCopy, err error) {
	found = storedCopy{source: s.formatSource(), isCommitted: true, readContent: func(output io.Writer) error {
		return s.readRecord(ctx, record, record.Length, func(_ image.Header, content io.Reader) error {
			_, err := io.Copy(output, content)
			return err
		})
	}}
	err = s.readRecord(ctx, record, maxHeaderLength, func(header image.Header, _ io.Reader) error {
		found.FileInfo = storage.FileInfo{
			Attributes: storage.Attributes{Name: header.Name, ContentType: header.ContentType, ModifiedAt: header.ModifiedAt},
			Size:       header.Size, Checksum: header.Checksum, Digest: header.Digest,
		}
		return nil
	})
	return found, err
}

func (v *volume) addStripe(found *storedStripe) {
	v.stripes = append(v.stripes, found)
	v.expectedKeys.AddAll(found.Manifest.Keys())
	if found.Volume.Epoch > v.newest.GetEpoch() {
		v.newest = found.Volume
	}
}

// checkTombstoneSources fails if the volume has a stripe, which records no delete, and disks have no catalog of a replica.
func (v *volume) checkTombstoneSources(disks []disk) error {
	if len(v.stripes) == 0 || slices.ContainsFunc(disks, func(d disk) bool {
		return string(d.catalog.GetVolume(v.id).GetSecret()) == v.secret &&
			slices.ContainsFunc(v.newest.Replicas, func(member *protocol.VolumeMember) bool { return member.Disk == d.ID() })
	}) {
		return nil
	}
	return errors.New("no directory has a replica of this encoded volume, so its files may have been deleted since its encoding")
}
