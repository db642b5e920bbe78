package names_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// fixture is an index with rows in every table.
type fixture struct {
	*gateway
	keys [][]byte
	// queries and commands are applicable to the index.
	queries  []*schema.Query
	commands []*schema.Command
}

func newFixture(t testing.TB) *fixture {
	g := newGateway(t)
	g.setLifecycle(&schema.LifecycleRule{IsEnabled: true, Prefix: "a", ExpireDateMs: 1})
	g.requireOK(&schema.AccessKey{Id: "key", Secret: "secret"})
	g.requireOK(g.newPut("a/1", g.claimContent("1")))
	g.requireOK(g.newPut("a/1", g.claimContent("2")))
	linkedPart, openPart, claimed := g.claimContent("3"), g.claimContent("4"), g.claimContent("5")
	linked, open := g.createMultipart("linked", linkedPart), g.createMultipart("open", openPart, g.claimContent("6"))
	g.requireOK(newCompletion(linked, linkedPart))
	g.requireOK(&schema.AbortUpload{Upload: g.createMultipart("aborted", g.claimContent("7"))})
	creation := &schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{Length: claimed.Size}}
	resumableID := g.requireOK(creation).UploadId
	holdID := g.requireOK(&schema.AcquireHold{DurationMs: 1000}).Id

	f := &fixture{gateway: g, commands: append(g.planMaintenance(), names.NewNodeReport(0, nodeCount, g.now))}
	for _, kind := range []proto.Message{
		g.newPut("linked", claimed), newCompletion(open, openPart), creation, &schema.AbortUpload{Upload: open},
		&schema.PutPart{Upload: open, Number: 1, Content: claimed}, &schema.AppendPart{UploadId: resumableID, Content: claimed},
		&schema.FinishUpload{UploadId: resumableID, FileId: claimed.FileId}, &schema.ReleaseFiles{FileIds: listFileIDs(claimed)},
		&schema.DeleteObject{BucketId: g.bucketID, Name: "a/1", Condition: &schema.Condition{IfMatch: "*"}},
		&schema.UpdateObject{BucketId: g.bucketID, Name: "a/1", ReplacesTags: true}, &schema.RenewHold{Id: holdID, DurationMs: 1},
		&schema.CreateBucket{Name: "new"}, &schema.ConfigureBucket{BucketId: g.bucketID}, &schema.DeleteBucket{BucketId: g.bucketID},
		&schema.DeleteAccessKey{Id: "key"}, &schema.Settings{LifecycleDayMs: 1},
	} {
		f.commands = append(f.commands, newCommand(g.newBatch(kind)))
	}
	nameRange := &schema.NameRange{BucketId: g.bucketID, Delimiter: []byte("/"), Limit: 10}
	for _, kind := range []proto.Message{
		&schema.GetObject{BucketId: g.bucketID, Name: "a/1"}, &schema.ListObjects{Range: nameRange}, &schema.ListUploads{Range: nameRange},
		&schema.ListParts{Upload: open, Limit: 1}, &schema.LocateParts{Upload: linked, Limit: 1}, &schema.GetBucket{Name: "photos"},
		&schema.ListBuckets{Limit: 1}, &schema.GetAccessKey{Id: "key"}, &schema.ListAccessKeys{Limit: 1}, &schema.GetState{},
	} {
		f.queries = append(f.queries, newQuery(kind))
	}
	iterator, err := g.store.NewIterator(nil, []byte{0xff})
	require.NoError(t, err)
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		f.keys = append(f.keys, bytes.Clone(iterator.Key()))
	}
	require.NoError(t, iterator.Close())
	return f
}

func (f *fixture) getNextSequence() uint64 { return uint64(len(f.journal) + 1) }

func TestAuditFindsEveryMissingRowThatAnotherDependsOn(t *testing.T) {
	f := newFixture(t)
	require.Len(t, f.keys, int(f.runAudit().RowCount))
	for _, table := range []byte("BNclnoptu") {
		var rowCount int
		for _, key := range f.keys {
			if key[0] == table {
				store := f.store.Clone()
				store.Delete(key)
				_, err := names.Audit(store)
				require.ErrorContains(t, err, "corrupt", "row %q", key)
				rowCount++
			}
		}
		require.NotZero(t, rowCount, "table %c", table)
	}
}

func TestAuditFindsASecondOwnerOfAnyFile(t *testing.T) {
	for fileIndex := range newFixture(t).fileCount {
		g := newFixture(t).openPeer()
		g.fileCount = fileIndex
		g.claimContent("claimed twice")
		_, err := names.Audit(g.store)
		require.ErrorContains(t, err, "second owner")
	}
}

var errInjected = errors.New("injected read error")

// failingStore fails one read or move, after successCount others.
type failingStore struct {
	*memstore.Store
	successCount int
}

func (s *failingStore) countRead() error {
	if s.successCount--; s.successCount == -1 {
		return errInjected
	}
	return nil
}

func (s *failingStore) Get(key []byte) ([]byte, bool, error) {
	if err := s.countRead(); err != nil {
		return nil, false, err
	}
	return s.Store.Get(key)
}

func (s *failingStore) NewIterator(lowerBound, upperBound []byte) (names.Iterator, error) {
	if err := s.countRead(); err != nil {
		return nil, err
	}
	iterator, err := s.Store.NewIterator(lowerBound, upperBound)
	return &failingIterator{Iterator: iterator, store: s}, err
}

type failingIterator struct {
	names.Iterator
	store *failingStore
	err   error
}

func (i *failingIterator) Next() bool {
	i.err = i.store.countRead()
	return i.err == nil && i.Iterator.Next()
}

func (i *failingIterator) Close() error { return i.err }

func TestReadErrorIsNeverTakenForAbsence(t *testing.T) {
	f := newFixture(t)
	calls := []func(*failingStore) (any, error){
		func(store *failingStore) (any, error) { return names.Audit(store) },
		func(store *failingStore) (any, error) { return names.PlanCollection(store) },
		func(store *failingStore) (any, error) { return names.ListDueGarbage(store, nil, 10) },
		func(store *failingStore) (any, error) {
			commands, _, err := names.PlanLifecycle(store, nil)
			return commands, err
		},
	}
	for _, query := range f.queries {
		calls = append(calls, func(store *failingStore) (any, error) { return names.RunQuery(store, query) })
	}
	for _, command := range f.commands {
		calls = append(calls, func(store *failingStore) (any, error) { return names.Apply(store, f.getNextSequence(), command) })
	}
	for index, call := range calls {
		for successCount := 0; ; successCount++ {
			store := &failingStore{Store: f.store.Clone(), successCount: successCount}
			_, err := call(store)
			if store.successCount >= 0 {
				require.NoError(t, err)
				break
			}
			require.ErrorIs(t, err, errInjected, "call %d, read %d", index, successCount)
		}
	}
}
