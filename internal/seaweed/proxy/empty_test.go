package proxy

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const emptyRecordSize = 32

// emptyVolume is a master and a volume server whose files are all empty. It serves HTTP and gRPC on one port.
type emptyVolume struct {
	*httptest.Server

	mutex          sync.Mutex
	data, index    []byte
	indexCopyCount int
	refusesGRPC    bool
	// deniesRead, unless nil, selects the reads that get 404.
	deniesRead func(fileid.Needle) bool
}

func startEmptyVolume(t *testing.T) *emptyVolume {
	v := new(emptyVolume)
	v.Server = httptest.NewUnstartedServer(v)
	v.Config.Protocols = new(http.Protocols)
	v.Config.Protocols.SetHTTP1(true)
	v.Config.Protocols.SetUnencryptedHTTP2(true)
	v.Start()
	t.Cleanup(v.Close)
	return v
}

// writeVolume replaces the files, as a vacuum does. Each of needles follows 3,000 others.
func (v *emptyVolume) writeVolume(entrySize int, needles ...fileid.Needle) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.data, v.index = make([]byte, 8), nil
	for _, last := range needles {
		for _, needle := range append(slices.Repeat([]fileid.Needle{{Key: 1000, Cookie: 9}}, 3000), last) {
			entry, record := make([]byte, entrySize), make([]byte, emptyRecordSize)
			binary.BigEndian.PutUint64(entry, needle.Key)
			binary.BigEndian.PutUint32(entry[8:], uint32(len(v.data)/8))
			binary.BigEndian.PutUint32(record, needle.Cookie)
			binary.BigEndian.PutUint64(record[4:], needle.Key)
			v.data, v.index = append(v.data, record...), append(v.index, entry...)
		}
	}
}

func (v *emptyVolume) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	writeMessage := func(content []byte) {
		message := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), content)
		_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
	}
	switch method := path.Base(r.URL.Path); {
	case method == "lookup":
		fmt.Fprintf(w, `{"volumeOrFileId":"2","locations":[{"url":%q,"grpcPort":%d}]}`, v.Listener.Addr(), v.Listener.Addr().(*net.TCPAddr).Port)
	case r.Method != http.MethodPost:
		w.Header().Set("Content-Length", "0")
		if needle, _ := fileid.ParseNeedle(method); v.deniesRead != nil && v.deniesRead(needle) {
			w.WriteHeader(http.StatusNotFound)
		}
	case v.refusesGRPC:
		w.Header().Set("Grpc-Status", "7")
	case method == "CopyFile":
		v.indexCopyCount++
		for chunk := range slices.Chunk(v.index, 1001) {
			writeMessage(chunk)
		}
	case method == "ReadNeedleBlob":
		request, _ := io.ReadAll(r.Body)
		offset, _ := protowire.ConsumeVarint(request[grpcPrefixSize+len("\x08\x02\x18"):])
		writeMessage(v.data[offset:][:emptyRecordSize])
	}
}

func openEmptyFile(t *testing.T, client *Client, v *emptyVolume, key uint64, cookie uint32) error {
	file, err := client.Open(t.Context(), []string{v.URL}, fileid.Needle{Volume: 2, Key: key, Cookie: cookie}, blobapi.Range{})
	if err == nil {
		file.Close()
	}
	return err
}

func TestEmptyFileNeedsItsCookie(t *testing.T) {
	for _, entrySize := range []int{16, 17} {
		v, client := startEmptyVolume(t), New()
		defer client.Close()
		v.writeVolume(entrySize, fileid.Needle{Key: 1, Cookie: 5}, fileid.Needle{Key: 2, Cookie: 6})
		for range 2 {
			require.NoError(t, openEmptyFile(t, client, v, 1, 5))
			require.ErrorIs(t, openEmptyFile(t, client, v, 1, 6), errFileNotFound)
		}
		v.writeVolume(entrySize, fileid.Needle{Key: 2, Cookie: 6}, fileid.Needle{Key: 1, Cookie: 7})
		require.NoError(t, openEmptyFile(t, client, v, 1, 7))
		require.ErrorIs(t, openEmptyFile(t, client, v, 1, 5), errFileNotFound)
		v.mutex.Lock()
		require.Equal(t, 2, v.indexCopyCount, "one for each revision")
		v.mutex.Unlock()
	}
}

func TestEmptyFileNeedsItsCookieWithoutGRPC(t *testing.T) {
	v, client := startEmptyVolume(t), New()
	defer client.Close()
	v.refusesGRPC = true
	v.writeVolume(16, fileid.Needle{Key: 1, Cookie: 5})
	for _, cookie := range []uint32{5, 6} {
		err := openEmptyFile(t, client, v, 1, cookie)
		require.ErrorIs(t, err, ErrCookieUnchecked)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	}
}

func TestServerThatChecksTheCookieOfAnEmptyFileNeedsNoGRPC(t *testing.T) {
	v, client := startEmptyVolume(t), New()
	defer client.Close()
	v.refusesGRPC, v.deniesRead = true, func(needle fileid.Needle) bool { return needle.Cookie != 5 }
	require.NoError(t, openEmptyFile(t, client, v, 1, 5))
	require.ErrorIs(t, openEmptyFile(t, client, v, 1, 6), errFileNotFound)
}

func TestDeleteOfAnEmptyFileProvesNoCookie(t *testing.T) {
	v, client, readCount := startEmptyVolume(t), New(), 0
	defer client.Close()
	v.refusesGRPC, v.deniesRead = true, func(fileid.Needle) bool {
		readCount++
		return readCount > 1
	}
	require.ErrorIs(t, openEmptyFile(t, client, v, 1, 6), ErrCookieUnchecked)
}
