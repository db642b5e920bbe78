package blobapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

func newUploadWithFileDeadline(form string) *Upload {
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form))
	request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	handler := &Handler{Buffers: bufferpool.NewBudget(bufferpool.Unlimited), MaxFileSize: 1 << 30, ClientTimeout: time.Minute}
	return &Upload{Request: request, FileDeadline: time.Now().Add(time.Hour), handler: handler, writer: httptest.NewRecorder()}
}

func TestLongFieldsEndTheRecordingOfAForm(t *testing.T) {
	form := formatPart("name=a", "1") + formatPart("name=b", strings.Repeat("v", 4*maxFormOverhead)) + formatPart("filename=a.jpg", "photo") + "--b--"
	upload := newUploadWithFileDeadline(form)
	_, err := upload.OpenContent()
	require.ErrorIs(t, err, ErrFileDeadline)
	require.Less(t, cap(upload.formPrefix), 2*maxFormOverhead)
	content, err := upload.OpenRawForm()
	require.NoError(t, err)
	forwarded, err := io.ReadAll(content)
	require.NoError(t, err)
	require.True(t, string(forwarded) == form)
}

func TestLongFileWithoutANameIsParsedBeforeItsDeadline(t *testing.T) {
	_, err := newUploadWithFileDeadline(formatPart("name=data", strings.Repeat("v", 4*maxFormOverhead)) + "--b--").OpenContent()
	require.NoError(t, err)
}
