package names_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const namesPerBatch = 250

// putLoad generates batches that name the files that the previous batch has claimed.
type putLoad struct {
	*gateway
	credential *schema.Credential
	claimedIDs [][]byte
}

// newPutLoad applies the first claims to its index.
func newPutLoad(b *testing.B) *putLoad {
	l := &putLoad{gateway: newGateway(b), credential: &schema.Credential{AccessKeyId: "SMALTI00000000000001"}}
	l.credential.Version = l.requireOK(&schema.AccessKey{Id: l.credential.AccessKeyId, Secret: "secret"}).Version
	l.requireOK(l.newClaims())
	return l
}

func (l *putLoad) newClaims() *schema.ClaimFiles {
	l.claimedIDs = nil
	for range namesPerBatch {
		l.fileCount++
		id := fileid.ID{Volume: 1 + l.fileCount%1000, BaseKey: l.fileCount / 1000, BatchCount: 1, MAC: rand.Uint64()}
		l.claimedIDs = append(l.claimedIDs, schema.EncodeFileID(id))
	}
	return &schema.ClaimFiles{FileIds: l.claimedIDs}
}

// drawSkewedName returns 57 bytes with 128 random bits.
func drawSkewedName(int) string {
	return fmt.Sprintf("users/%010d/pic/%016x%016x.jpg", rand.Uint64N(1<<rand.IntN(24))*2654435761%1e10, rand.Uint64(), rand.Uint64())
}

func (l *putLoad) encodeBatch(kinds ...proto.Message) []byte {
	batch := l.newBatch(kinds...)
	for _, operation := range batch.Operations {
		operation.Credential = l.credential
	}
	data, err := newCommand(batch).MarshalVT()
	require.NoError(l.t, err)
	return data
}

func (l *putLoad) encodePuts(getName func(index int) string) []byte {
	var puts []proto.Message
	for index, fileID := range l.claimedIDs {
		checksum := &schema.Checksum{Algorithm: schema.Checksum_CRC32, Value: binary.BigEndian.AppendUint32(nil, rand.Uint32())}
		put := l.newPut(getName(index), &schema.Content{FileId: fileID, Size: 1 + rand.Uint64N(4<<20), Md5: computeMD5(string(fileID)), Checksum: checksum})
		put.Metadata = &schema.Metadata{ContentType: []byte("image/jpeg")}
		puts = append(puts, put)
	}
	return l.encodeBatch(append(puts, l.newClaims())...)
}

// discardingStore reads from a hash map and drops the writes, so that one command can be applied repeatedly.
type discardingStore struct {
	rows           map[string][]byte
	objectRowBytes int
}

func (s *discardingStore) Get(key []byte) ([]byte, bool, error) {
	value, isFound := s.rows[string(key)]
	return value, isFound, nil
}

func (s *discardingStore) Set(key, value []byte) {
	if key[0] == 'o' {
		s.objectRowBytes += len(key) + len(value)
	}
}

func (s *discardingStore) Delete([]byte) {}

// BenchmarkApply measures decoding, both key lists and Apply, without a storage engine.
func BenchmarkApply(b *testing.B) {
	for _, kind := range []string{"report", "renewal", "puts"} {
		b.Run(kind, func(b *testing.B) {
			l := newPutLoad(b)
			report, err := names.NewNodeReport(0, nodeCount, l.now).MarshalVT()
			require.NoError(b, err)
			data := map[string][]byte{"report": report, "renewal": l.encodeBatch(), "puts": l.encodePuts(drawSkewedName)}[kind]
			command, err := names.DecodeCommand(data)
			require.NoError(b, err)
			store, readKeys := &discardingStore{rows: map[string][]byte{}}, names.AppendReadKeys(nil, command)
			for _, key := range readKeys {
				if value, isFound, _ := l.store.Get(key); isFound {
					store.rows[string(key)] = value
				}
			}
			var conflictKeys []uint64
			b.ReportAllocs()
			for b.Loop() {
				command, _ = names.DecodeCommand(data)
				readKeys, conflictKeys = names.AppendReadKeys(readKeys[:0], command), names.AppendConflictKeys(conflictKeys[:0], command)
				if _, err := names.Apply(store, uint64(len(l.journal)+1), command); err != nil {
					b.Fatal(err)
				}
			}
			if kind == "puts" {
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*namesPerBatch), "ns/name")
				b.ReportMetric(float64(len(data))/namesPerBatch, "command-B/name")
				b.ReportMetric(float64(store.objectRowBytes)/float64(b.N*namesPerBatch), "row-B/name")
			}
		})
	}
}

// pebbleReplica continues a putLoad's index in Pebble.
type pebbleReplica struct {
	*putLoad
	pebble   *pebblestore.Store
	sequence uint64
}

func newPebbleReplica(b *testing.B) *pebbleReplica {
	store, err := pebblestore.Create(pebblestore.Config{FS: vfs.OS{}, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	r := &pebbleReplica{putLoad: newPutLoad(b), pebble: store}
	for _, data := range r.journal {
		r.applyEncoded(data)
	}
	return r
}

func (r *pebbleReplica) applyEncoded(data []byte) {
	command, err := names.DecodeCommand(data)
	require.NoError(r.t, err)
	r.sequence++
	require.NoError(r.t, r.pebble.Update(r.t.Context(), names.AppendReadKeys(nil, command), func(store names.Store) error {
		result, err := names.Apply(store, r.sequence, command)
		for _, operationResult := range result.GetOperations() {
			if operationResult.Status != schema.Status_OK {
				return fmt.Errorf("an operation has the status %v", operationResult.Status)
			}
		}
		return err
	}))
}

// BenchmarkPebblePuts loads 250 names an iteration. Fix their number with -benchtime 12000x.
func BenchmarkPebblePuts(b *testing.B) {
	r := newPebbleReplica(b)
	var elapsed time.Duration
	for b.Loop() {
		data := r.encodePuts(drawSkewedName)
		start := time.Now()
		r.applyEncoded(data)
		elapsed += time.Since(start)
	}
	time.Sleep(10 * time.Second) // Compactions in progress count twice.
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(elapsed)/float64(b.N*namesPerBatch), "ns/name")
	b.ReportMetric(float64(r.pebble.MeasureDiskBytes())/float64(b.N*namesPerBatch), "disk-B/name")
}

// BenchmarkPebbleListing lists 1,000 names that follow just-deleted ones.
func BenchmarkPebbleListing(b *testing.B) {
	for _, deletedCount := range []int{0, 100_000, 1_000_000} {
		b.Run(fmt.Sprint("deleted=", deletedCount), func(b *testing.B) {
			r := newPebbleReplica(b)
			for first := 0; first < deletedCount+1000; first += namesPerBatch {
				r.applyEncoded(r.encodePuts(func(index int) string { return fmt.Sprintf("%057d", first+index) }))
			}
			for first := 0; first < deletedCount; first += schema.MaxItemCount {
				var deletions []proto.Message
				for index := range schema.MaxItemCount {
					deletions = append(deletions, &schema.DeleteObject{BucketId: r.bucketID, Name: fmt.Sprintf("%057d", first+index)})
				}
				r.applyEncoded(r.encodeBatch(deletions...))
			}
			query := newQuery(&schema.ListObjects{Range: &schema.NameRange{BucketId: r.bucketID, Limit: 1000}})
			for b.Loop() {
				result, err := pebblestore.Read(r.pebble, func(reader names.Reader) (*schema.QueryResult, error) { return names.RunQuery(reader, query) })
				require.NoError(b, err)
				require.Len(b, result.Objects, 1000)
			}
		})
	}
}
