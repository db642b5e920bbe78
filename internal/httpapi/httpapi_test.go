package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

func TestWriteErrorReplacesContentHeaders(t *testing.T) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Etag", `"1"`)
	recorder.Header().Set("Cache-Control", "max-age=60")
	WriteError(recorder, fmt.Errorf("upload: %w", rpc.Errorf(rpc.Sealed, "volume <3> is sealed")))
	require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
	require.Equal(t, "1", recorder.Header().Get("Retry-After"))
	require.Equal(t, "no-store", recorder.Header().Get("Cache-Control"))
	require.Empty(t, recorder.Header().Get("Etag"))
	require.JSONEq(t, `{"error": "upload: volume <3> is sealed", "code": "sealed"}`, recorder.Body.String())
}

func TestUnsupportedParametersAreRefusedByName(t *testing.T) {
	for query, expected := range map[string]string{
		"ttl=3m": "ttl", "ttl=&ttl=3m": "ttl", "%74tl=3m": "ttl", "replication=001": "replication",
		"count=2&collection=a": "collection", "readDeleted=true": "readDeleted", "ttl=3m;x": "malformed",
	} {
		_, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?"+query, nil))
		require.ErrorContains(t, err, expected)
		require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))

		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(query))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
		_, err = ParseForm(request)
		require.ErrorContains(t, err, expected)
	}
	parameters, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?replication=002&ttl=&fsync=true&count=2&_=17", nil))
	require.NoError(t, err)
	require.Equal(t, "2", parameters.Get("count"))
}

// startReplica answers with status after it has read the body.
func startReplica(t *testing.T, status int, message string) Location {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			WriteJSON(w, r, http.StatusOK, struct{}{})
			return
		}
		size, err := io.Copy(io.Discard, r.Body)
		if err != nil || status != http.StatusCreated {
			WriteErrorStatus(w, status, message)
			return
		}
		WriteJSON(w, r, status, uploadReply{Name: r.Header.Get("Content-Type") + " " + auth.GetToken(r), Size: size})
	}))
	t.Cleanup(server.Close)
	return Location{URL: server.Listener.Addr().String(), PublicURL: "public"}
}

func TestSubmit(t *testing.T) {
	working, full := startReplica(t, http.StatusCreated, ""), startReplica(t, http.StatusInsufficientStorage, "full")
	busy, sealed := startReplica(t, http.StatusServiceUnavailable, "overloaded"), startReplica(t, http.StatusServiceUnavailable, rpc.SealedMarker)
	stopped := httptest.NewServer(nil)
	stopped.Close()
	down := Location{URL: stopped.Listener.Addr().String()}
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, as in a paused process.
	require.NoError(t, err)
	defer listener.Close()
	paused := Location{URL: listener.Addr().String()}
	skewed := startReplica(t, http.StatusUnauthorized, "expired")
	const small, large = 100, 3 * maxReplayedSize

	for name, test := range map[string]struct {
		size           int
		isTruncated    bool
		assignments    [][]Location
		expectedStatus int
	}{
		"small body is sent again":             {small, false, [][]Location{{down, busy, working}}, http.StatusCreated},
		"small body passes a paused replica":   {small, false, [][]Location{{paused, working}}, http.StatusCreated},
		"large body skips a paused replica":    {large, false, [][]Location{{paused, working}}, http.StatusCreated},
		"replica with a wrong clock is passed": {small, false, [][]Location{{skewed, working}}, http.StatusCreated},
		"refused upload token is not a 401":    {large, false, [][]Location{{skewed}}, http.StatusServiceUnavailable},
		"sealed volume gets a new id":          {small, false, [][]Location{{sealed, working}, {working}}, http.StatusCreated},
		"large body skips a dead replica":      {large, false, [][]Location{{down, working}}, http.StatusCreated},
		"large body is never sent in part":     {large, false, [][]Location{{busy, working}}, http.StatusServiceUnavailable},
		"refusal reaches the client":           {small, false, [][]Location{{full, working}}, http.StatusInsufficientStorage},
		"every replica fails":                  {small, false, [][]Location{{down}, {sealed}}, http.StatusServiceUnavailable},
		"truncated small body is not saved":    {small, true, nil, http.StatusBadRequest},
		"truncated large body is not saved":    {large, true, [][]Location{{working}}, http.StatusBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			assignCount := 0
			handler := &SubmitHandler{Auth: new(auth.Authority), Client: http.DefaultClient, Assign: func(context.Context) (Assignment, error) {
				assignCount++
				return Assignment{FileID: fmt.Sprint(assignCount), Token: "token", Replicas: test.assignments[assignCount-1]}, nil
			}}
			var body io.Reader = bytes.NewReader(make([]byte, test.size))
			if test.isTruncated {
				body = io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			request, recorder := httptest.NewRequest(http.MethodPost, "/submit", body), httptest.NewRecorder()
			request.Header.Set("Content-Type", "image/jpeg")
			handler.ServeHTTP(recorder, request)
			require.Equal(t, test.expectedStatus, recorder.Code, recorder.Body.String())
			if test.expectedStatus == http.StatusCreated {
				require.JSONEq(t, fmt.Sprintf(`{"eTag": "", "fid": "%d", "fileName": "image/jpeg token", "fileUrl": "public/%[1]d", "size": %d}`,
					len(test.assignments), test.size), recorder.Body.String())
			}
		})
	}
}
