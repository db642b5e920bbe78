// Package imagetest builds images of generated files for tests.
package imagetest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

// Files are the files of a volume.
type Files struct {
	Scheme   *digest.Scheme
	Headers  []image.Header
	Contents map[uint32][]byte
}

// NewFiles returns pseudorandom files of the given sizes, with gaps between their keys.
func NewFiles(seed byte, sizes ...int) *Files {
	files := &Files{Scheme: digest.NewScheme(version.Cluster4, []byte("secret")), Contents: map[uint32][]byte{}}
	random := rand.NewChaCha8([32]byte{seed})
	for index, size := range sizes {
		key, content := uint32(index*37), make([]byte, size)
		_, _ = random.Read(content)
		sum := files.Scheme.ComputeSum(content)
		files.Contents[key] = content
		files.Headers = append(files.Headers, image.Header{
			Key: key, Size: sum.Size, Checksum: sum.Checksum, Digest: sum.Digest,
			ModifiedAt: 1_800_000_000 + int64(index), Name: fmt.Sprintf("été-%d.jpg", index), ContentType: "image/jpeg",
		})
	}
	return files
}

// Open is an image.OpenFunc.
func (f *Files) Open(header image.Header, offset int64) (io.ReadCloser, error) {
	content := f.Contents[header.Key]
	return io.NopCloser(bytes.NewReader(content[min(offset, int64(len(content))):])), nil
}

// NewImage returns the image of the files.
func (f *Files) NewImage(t testing.TB) *image.Image {
	t.Helper()
	result, err := image.New(f.Headers, f.Open)
	if err != nil {
		t.Fatal(err)
	}
	return result
}
