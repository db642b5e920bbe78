package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type testRawForm struct{ statedStream }

func (testRawForm) RawFormType() string { return "multipart/form-data; boundary=b" }

type testFormStream struct{ statedStream }

func (testFormStream) TrailerSize() int64 { return 0 }

func TestFormsAreSentWithPOST(t *testing.T) {
	newStream := func() statedStream { return statedStream{bytes.NewReader(newContent(1000)), -1} }
	for _, form := range []io.Reader{testRawForm{newStream()}, testFormStream{newStream()}} {
		cluster, store := startMockCluster(t)
		store.spoolBudget.limitBytes = -1
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		methods := make(chan string, 1)
		replica := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == rpc.Path {
				cluster.servers[0].Config.Handler.ServeHTTP(writer, request)
				return
			}
			methods <- request.Method
			writer.WriteHeader(http.StatusBadRequest)
		}))
		t.Cleanup(replica.Close)
		store.locations.set(1, store.connect([]Location{{Address: replica.Listener.Addr().String()}}))

		_, err = store.Put(t.Context(), assignment, form, Attributes{})
		require.ErrorIs(t, err, ErrInvalid)
		require.Equal(t, http.MethodPost, <-methods, "%T", form)
	}
}
