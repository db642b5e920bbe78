package blobapi

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

func readForm(t *testing.T, body io.Reader) (name, content string) {
	request := httptest.NewRequest(http.MethodPost, "/", body)
	request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	handler := &Handler{Buffers: bufferpool.NewBudget(bufferpool.Unlimited), MaxFileSize: 1 << 30, ClientTimeout: time.Minute}
	file, err := (&Upload{Request: request, handler: handler, writer: httptest.NewRecorder()}).OpenContent()
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return file.Attributes.Name, string(data)
}

func formatPart(parameters, content string) string {
	return "--b\r\nContent-Disposition: form-data; " + parameters + "\r\n\r\n" + content + "\r\n"
}

func TestFirstPartIsAFieldOnlyIfAFileFollows(t *testing.T) {
	for _, size := range []int{0, 16 << 10, 20_000, maxFormOverhead - 1000, 2 * maxFormOverhead} {
		value := strings.Repeat("v", size)
		_, content := readForm(t, strings.NewReader(formatPart("name=data", value)+"--b--"))
		require.True(t, content == value, "size %d", size)
		if size < maxFormOverhead {
			_, content = readForm(t, strings.NewReader(formatPart("name=data", value)+formatPart("filename=a.jpg", "photo")+"--b--"))
			require.Equal(t, "photo", content)
		}
	}
}

func TestQuotedPrintablePartIsStoredAsSent(t *testing.T) {
	_, content := readForm(t, strings.NewReader(formatPart("filename=a\r\nContent-Transfer-Encoding: quoted-printable", "=41 \r\n=\r\n")+"--b--"))
	require.Equal(t, "=41 \r\n=\r\n", content)
}

// fragmentedReader returns up to maxLength bytes at a time.
type fragmentedReader struct {
	io.Reader
	random    *rand.Rand
	maxLength int
}

func (r fragmentedReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), 1+r.random.IntN(r.maxLength))])
}

func TestControlCharactersAreReplacedInNamesAndNeverInContent(t *testing.T) {
	pieces := []string{"\r", "\n", "\r\n", "-", "--", "\r\n--bx", "\r\n--b-x", "\x00", "\x1b", "\x7f", " ", strings.Repeat("\x01", 1021)}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		makeContent := func() (content string) {
			for range random.IntN(1 << random.IntN(8)) {
				content += pieces[random.IntN(len(pieces))]
			}
			return content
		}
		expected, format := makeContent(), formatPart("filename=\"a\x1b\r\x00b\"", "%[2]s")
		if seed%3 > 0 {
			format = formatPart("name=before", "%[1]s") + format + formatPart("name=\"after\x02\"", "%[1]s")
		}
		format = strings.ReplaceAll(format+"--b--\r\n", "\r\n", []string{"\r\n", "\n"}[seed%2])
		body := fmt.Sprintf(format, makeContent(), expected)
		require.True(t, t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			name, content := readForm(t, fragmentedReader{strings.NewReader(body), random, 1 << random.IntN(14)})
			require.Equal(t, "a___b", name)
			require.Equal(t, expected, content)
		}))
	}
}

// A gateway sends each read as one HTTP chunk.
func TestLinesThatAreNoDelimiterDoNotEndReads(t *testing.T) {
	for _, line := range []string{"-1\n", "--\r\n", "--a\n", "\n"} {
		expected := strings.Repeat(line, 100_000)
		memory := &reservation{budget: bufferpool.NewBudget(bufferpool.Unlimited)}
		form, err := newFormReader(strings.NewReader(formatPart("filename=a", expected)+"--b--"), "multipart/form-data; boundary=b", memory)
		require.NoError(t, err)
		part, err := form.findFile()
		require.NoError(t, err)
		readCount, buffer := 0, make([]byte, 64<<10)
		for ; err == nil; readCount++ {
			_, err = part.content.Read(buffer)
		}
		require.ErrorIs(t, err, io.EOF)
		require.Less(t, readCount, len(expected)/1000, "line %q", line)
	}
}
