package names_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

type listEntry struct {
	name, uploadID string
	isCommonPrefix bool
}

func sortEntries(entries []listEntry) []listEntry {
	slices.SortFunc(entries, func(a, b listEntry) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.uploadID, b.uploadID))
	})
	return entries
}

type listingFactory func(nameRange *schema.NameRange, uploadIDMarker []byte) proto.Message

func newObjectListing(nameRange *schema.NameRange, _ []byte) proto.Message {
	return &schema.ListObjects{Range: nameRange}
}

func newUploadListing(nameRange *schema.NameRange, uploadIDMarker []byte) proto.Message {
	return &schema.ListUploads{Range: nameRange, UploadIdMarker: uploadIDMarker}
}

// listAllPages also checks that every page but the last is full, and that the last is not empty.
func listAllPages(x *index, nameRange *schema.NameRange, newListing listingFactory) (entries []listEntry) {
	var uploadIDMarker []byte
	for range 1000 {
		result := x.runQuery(newListing(nameRange, uploadIDMarker))
		var page []listEntry
		for _, object := range result.Objects {
			require.Empty(x.t, object.Object.FileId)
			page = append(page, listEntry{name: object.Name})
		}
		for _, upload := range result.Uploads {
			page = append(page, listEntry{name: upload.Multipart.Name, uploadID: string(upload.Id)})
		}
		require.Equal(x.t, sortEntries(slices.Clone(page)), page)
		for _, commonPrefix := range result.CommonPrefixes {
			page = append(page, listEntry{name: string(commonPrefix), isCommonPrefix: true})
		}
		require.True(x.t, len(page) > 0 || len(entries) == 0, "the page after a truncated one is empty")
		require.LessOrEqual(x.t, len(page), int(nameRange.Limit))
		if entries = append(entries, sortEntries(page)...); !result.IsTruncated {
			return entries
		}
		require.Len(x.t, page, int(nameRange.Limit))
		nameRange.Marker, uploadIDMarker = result.NextMarker, result.NextUploadIdMarker
	}
	x.t.Fatalf("the listing of %v does not end", nameRange)
	return nil
}

func checkRandomListing(x *index, random *rand.Rand, bucketID uint64, allEntries []listEntry, newListing listingFactory) {
	drawParameter := func() string {
		return pickOne(random, "", drawText(random, 1, 1), drawText(random, 0, 2)+pickOne(random, "", "", "\xff"))
	}
	prefix, delimiter, marker := drawParameter(), drawParameter(), drawParameter()+drawParameter()
	var expected []listEntry
	for _, entry := range allEntries {
		remainder, hasPrefix := strings.CutPrefix(entry.name, prefix)
		if index := strings.Index(remainder, delimiter); index >= 0 && delimiter != "" {
			entry = listEntry{name: prefix + remainder[:index] + delimiter, isCommonPrefix: true}
		}
		if hasPrefix && entry.name > marker {
			expected = append(expected, entry)
		}
	}
	nameRange := &schema.NameRange{
		BucketId: bucketID, Prefix: []byte(prefix), Delimiter: []byte(delimiter), Marker: []byte(marker), Limit: 1 + random.Uint32N(5),
	}
	require.Equal(x.t, slices.Compact(sortEntries(expected)), listAllPages(x, nameRange, newListing),
		"prefix %q, delimiter %q, marker %q", prefix, delimiter, marker)
}

func TestListingsOfDenseNames(t *testing.T) {
	t.Log("seed", *firstSeed)
	g, random := newGateway(t), rand.New(rand.NewPCG(*firstSeed, 0))
	var objects, uploads []listEntry
	for range 200 {
		name := drawText(random, 1, 4)
		g.putEmptyObjects(name)
		objects = append(objects, listEntry{name: name})
		uploads = append(uploads, listEntry{name: name, uploadID: string(g.createMultipart(name).Id)})
	}
	for range 1000 {
		checkRandomListing(g.index, random, g.bucketID, objects, newObjectListing)
		checkRandomListing(g.index, random, g.bucketID, uploads, newUploadListing)
	}
}

func TestPrefixInsideADirectoryNameListsEachKeyOnce(t *testing.T) {
	g := newGateway(t)
	g.putEmptyObjects("p/xy/3", "p/x/2", "p/x/1", "p/w", "p/y")
	for limit := uint32(1); limit <= 4; limit++ {
		require.Equal(t, []listEntry{{name: "p/x/1"}, {name: "p/x/2"}, {name: "p/xy/3"}},
			listAllPages(g.index, &schema.NameRange{BucketId: g.bucketID, Prefix: []byte("p/x"), Limit: limit}, newObjectListing))
	}
	require.Empty(t, listAllPages(g.index, &schema.NameRange{BucketId: g.bucketID}, newObjectListing))
}

func TestBucketsAndAccessKeysArePaged(t *testing.T) {
	g := newGateway(t)
	for _, name := range []string{"b1", "a", "b2"} {
		g.requireOK(&schema.CreateBucket{Name: name})
		g.requireOK(&schema.AccessKey{Id: name, Secret: "secret", IsReadOnly: true, BucketNames: []string{name}})
	}
	first := g.runQuery(&schema.ListBuckets{Prefix: []byte("b"), Limit: 1})
	second := g.runQuery(&schema.ListBuckets{Prefix: []byte("b"), Marker: first.NextMarker, Limit: 1})
	require.Equal(t, []any{"b1", true, "b2", false}, []any{first.Buckets[0].Name, first.IsTruncated, second.Buckets[0].Name, second.IsTruncated})
	require.False(t, g.runQuery(&schema.ListBuckets{}).IsTruncated)

	second = g.runQuery(&schema.ListAccessKeys{Marker: g.runQuery(&schema.ListAccessKeys{Limit: 2}).NextMarker, Limit: 2})
	require.Len(t, second.AccessKeys, 1)
	expected := &schema.AccessKey{Id: "b2", IsReadOnly: true, BucketNames: []string{"b2"}, Version: g.readState().LastId, CreateTimeMs: g.now.UnixMilli()}
	requireEqualMessage(t, expected, second.AccessKeys[0])
	expected.Secret = "secret"
	requireEqualMessage(t, expected, g.runQuery(&schema.GetAccessKey{Id: "b2"}).AccessKeys[0])
}

// countingReader counts the moves of its iterators.
type countingReader struct {
	names.Reader
	moveCount int
}

type countingIterator struct {
	names.Iterator
	reader *countingReader
}

func (r *countingReader) NewIterator(lowerBound, upperBound []byte) (names.Iterator, error) {
	iterator, err := r.Reader.NewIterator(lowerBound, upperBound)
	return countingIterator{iterator, r}, err
}

func (i countingIterator) SeekGE(key []byte) bool {
	i.reader.moveCount++
	return i.Iterator.SeekGE(key)
}

func (i countingIterator) Next() bool {
	i.reader.moveCount++
	return i.Iterator.Next()
}

func TestScansSeekPastIrrelevantNames(t *testing.T) {
	g := newGateway(t)
	var objectNames []string
	for index := range 3000 {
		objectNames = append(objectNames, fmt.Sprintf("%d/%d", index%3, index))
	}
	g.putEmptyObjects(objectNames...)
	reader := &countingReader{Reader: g.store}
	nameRange := &schema.NameRange{BucketId: g.bucketID, Delimiter: []byte("/"), Marker: []byte("0/1"), Limit: 1}
	result, err := names.RunQuery(reader, newQuery(&schema.ListObjects{Range: nameRange}))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("1/")}, result.CommonPrefixes)
	require.Equal(t, 3, reader.moveCount)

	g.setLifecycle(&schema.LifecycleRule{IsEnabled: true, Prefix: "1/1000", ExpireDateMs: 1})
	reader.moveCount = 0
	commands, _, err := names.PlanLifecycle(reader, nil)
	require.NoError(t, err)
	require.Len(t, commands[0].GetApplyLifecycle().Objects, 1)
	require.Equal(t, 4, reader.moveCount)
}
