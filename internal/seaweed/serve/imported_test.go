package serve

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

const testPart = 100

var (
	testNeedle = fileid.Needle{Volume: 1, Key: 2, Cookie: 3}
	liveEntry  = needlemap.Entry{Key: testNeedle.Key, Cookie: testNeedle.Cookie, File: protocol.PackFile(testPart, 50)}
)

// fakeCluster has one switched volume. The key of each map's file is its version, and only the newest map opens.
type fakeCluster struct {
	state *protocol.ImportState
	// encoded is the content of every file.
	encoded         []byte
	afterDelete     func()
	recordErr       error
	absenceErr      error
	records         []*protocol.ChangeImportRequest
	barrierCount    int
	settings        *protocol.ImportSettings
	unconfirmedPart uint32
	refusesCutovers bool
}

func startService(t *testing.T, entries ...needlemap.Entry) (*Service, *fakeCluster) {
	c := &fakeCluster{afterDelete: func() {}}
	c.publish(entries...)
	service := New(c, c, nil)
	t.Cleanup(service.Close)
	return service, c
}

func (c *fakeCluster) publish(entries ...needlemap.Entry) {
	version := c.state.GetMapVersion() + 1
	c.state = &protocol.ImportState{Source: testNeedle.Volume, IsSwitched: true, MapVersion: version, MapFile: protocol.PackFile(testPart, uint32(version))}
	c.encoded = needlemap.Encode(entries, nil)
}

func (c *fakeCluster) LookupImport(_ context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	return &protocol.LookupImportResponse{
		Settings: c.settings, State: c.state, IsDeleted: c.state.HasDeleted(request.GetNeedleKey(), request.Cookie), UnconfirmedPart: c.unconfirmedPart,
		MayHaveAbsentParts: c.refusesCutovers,
		Parts:              []*protocol.ImportPart{{Volume: testPart, Secret: make([]byte, fileid.SecretSize)}},
	}, nil
}

func (c *fakeCluster) ChangeImport(_ context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error) {
	c.records = append(c.records, request)
	return nil, c.recordErr
}

func (c *fakeCluster) MayRefuseCutovers() bool { return c.refusesCutovers }

func (*fakeCluster) GetImportSettings() *protocol.ImportSettings { return nil }

func (c *fakeCluster) WaitForBarrier(context.Context) (*metaclient.Barrier, error) {
	c.barrierCount++
	return new(metaclient.Barrier), nil
}

func (c *fakeCluster) OpenFile(_ context.Context, barrier *metaclient.Barrier, id fileid.ID, _ blobapi.Range) (blobapi.File, error) {
	if barrier == nil {
		c.barrierCount++
	}
	if uint64(id.Key()) < c.state.MapVersion {
		return nil, errDeleted
	}
	return fakeFile{content: c.encoded}, nil
}

func (c *fakeCluster) OpenInternally(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID) (blobapi.File, error) {
	return c.OpenFile(ctx, barrier, id, blobapi.Range{})
}

func (c *fakeCluster) DeleteFile(context.Context, fileid.ID) (int64, error) {
	c.afterDelete()
	return 7, nil
}

func (c *fakeCluster) GetLocalState(uint32) *protocol.ImportState { return c.state }
func (c *fakeCluster) RequireLocal(context.Context, uint32) error { return nil }

func (c *fakeCluster) SuspendImport(_ context.Context, suspendsCutovers bool) error {
	c.settings = importphase.SuspendSettings(c.settings)
	c.settings.SuspendsCutovers = suspendsCutovers
	return nil
}

func (c *fakeCluster) RequireDropped(context.Context, uint32) error { return c.absenceErr }

type fakeFile struct {
	blobapi.File
	content []byte
}

func (f fakeFile) GetInfo() blobapi.FileInfo { return blobapi.FileInfo{Size: int64(len(f.content))} }
func (f fakeFile) Close()                    {}

func (f fakeFile) Next(_ context.Context, offset, length int64) ([]byte, error) {
	return f.content[offset:][:length], nil
}

func TestDeleteIsRecordedIfAnImporterHasReleasedItsFile(t *testing.T) {
	service, c := startService(t, liveEntry)
	c.afterDelete = func() { c.publish(needlemap.Entry{Key: testNeedle.Key, Cookie: testNeedle.Cookie}) }
	size, err := service.Delete(t.Context(), testNeedle)
	require.NoError(t, err)
	require.EqualValues(t, 7, size)
	require.Len(t, c.records, 1)
	require.Equal(t, []uint64{testNeedle.Key, 2}, []uint64{c.records[0].NeedleKey, c.records[0].MapVersion})
}

func TestDeleteThatCannotBeRecordedIsRetryable(t *testing.T) {
	service, c := startService(t)
	c.recordErr = rpc.Errorf(rpc.TooLarge, "too many records")
	_, err := service.Delete(t.Context(), testNeedle)
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
}

func TestReadWaitsForOneBarrier(t *testing.T) {
	guarded := liveEntry
	guarded.Superseded = protocol.PackFile(testPart, 49)
	service, c := startService(t, guarded)
	_, err := service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.NoError(t, err)
	require.Equal(t, 1, c.barrierCount)
}

func TestFileOfAMissingPartIsDeletedOnlyIfThePartWasDropped(t *testing.T) {
	entry := liveEntry
	entry.File = protocol.PackFile(testPart-1, 50)
	service, c := startService(t, entry)
	requireCodes := func(readCode, deleteCode rpc.Code) {
		_, readErr := service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
		_, deleteErr := service.Delete(t.Context(), testNeedle)
		require.Equal(t, []rpc.Code{readCode, deleteCode}, []rpc.Code{rpc.CodeOf(readErr), rpc.CodeOf(deleteErr)})
	}
	requireCodes(rpc.NotFound, 0)
	c.absenceErr = rpc.Errorf(rpc.Unavailable, "absent")
	requireCodes(rpc.Unavailable, rpc.Unavailable)
	c.absenceErr, c.settings = protocol.ErrPartLost, &protocol.ImportSettings{EndReserved: 9, IsSuspended: true}
	requireCodes(rpc.Unavailable, 0)
	c.settings.IsSuspended = false
	requireCodes(rpc.NotFound, 0)
}

func TestTombstonesOfAnEarlierCutoverSuspendTheCurrentOne(t *testing.T) {
	service, c := startService(t)
	c.settings = &protocol.ImportSettings{EndReserved: 9}
	require.NoError(t, service.SettleMissedState(t.Context(), &protocol.ImportState{MapFile: c.state.MapFile}))
	require.False(t, c.settings.IsSuspended)
	require.NoError(t, service.SettleMissedState(t.Context(), &protocol.ImportState{MapFile: 1}))
	require.True(t, c.settings.IsSuspended)
	require.True(t, c.settings.SuspendsCutovers)
}

func permitRead(*protocol.VolumeClass) error { return nil }

func TestCachedMapIsNotServedWhileItsCutoverIsRefused(t *testing.T) {
	service, c := startService(t, liveEntry)
	_, err := service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.NoError(t, err)
	c.refusesCutovers = true
	_, err = service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.ErrorIs(t, err, importphase.ErrSuspended)
}
