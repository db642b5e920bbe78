package image_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
)

func readImage(t testing.TB, source *image.Image, offset int64) []byte {
	t.Helper()
	encoded, err := io.ReadAll(source.NewReader(offset))
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func decodeFiles(encoded []byte, manifest *image.Manifest) (headers []image.Header, contents [][]byte, err error) {
	source := bytes.NewReader(encoded)
	for record := range manifest.Records() {
		header, reader, err := image.OpenRecord(source, record)
		if err != nil {
			return nil, nil, err
		}
		content, err := io.ReadAll(reader)
		if err != nil {
			return nil, nil, err
		}
		headers, contents = append(headers, header), append(contents, content)
	}
	return headers, contents, nil
}

func TestRoundTrip(t *testing.T) {
	files := imagetest.NewFiles(1, 0, 1, 300, 0, 70_000, 0)
	source := files.NewImage(t)
	manifest, err := image.DecodeManifest(source.Manifest().Encode())
	if err != nil {
		t.Fatal(err)
	}
	encoded := readImage(t, source, 0)
	headers, contents, err := decodeFiles(encoded, manifest)
	if err != nil || !slices.Equal(headers, files.Headers) || manifest.Length() != int64(len(encoded)) {
		t.Fatalf("headers %v, length %d of %d, error %v", headers, manifest.Length(), len(encoded), err)
	}
	for index, header := range headers {
		if !bytes.Equal(contents[index], files.Contents[header.Key]) {
			t.Errorf("key %d has other content", header.Key)
		}
	}
}

func TestStoredRecordDecodes(t *testing.T) {
	stored, _ := hex.DecodeString("717c253b0000000003000000000000007036aad8c54cc538e873cfa8fb073213fc5a1bd000d2496b000000000b000a00c3a974c3a92d302e6a7067696d6167652f6a7065676ae678")
	files := imagetest.NewFiles(1, 3)
	if encoded := readImage(t, files.NewImage(t), 0); !bytes.Equal(encoded, stored) {
		t.Errorf("the record is %x", encoded)
	}
	if header, err := image.ReadHeader(bytes.NewReader(stored)); err != nil || header != files.Headers[0] {
		t.Errorf("header %v, error %v", header, err)
	}
}

func TestReaderStartsAtEveryOffset(t *testing.T) {
	source := imagetest.NewFiles(1, 0, 1, 300, 0, 20).NewImage(t)
	expected := readImage(t, source, 0)
	for offset := range len(expected) + 2 {
		if !bytes.Equal(readImage(t, source, int64(offset)), expected[min(offset, len(expected)):]) {
			t.Fatalf("the bytes from offset %d differ", offset)
		}
	}
}

func TestEveryChangedOrMissingByteIsDetected(t *testing.T) {
	source := imagetest.NewFiles(1, 0, 1, 300, 20).NewImage(t)
	encoded := readImage(t, source, 0)
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 0x10
		for name, damaged := range map[string][]byte{"change": changed, "truncation": encoded[:offset]} {
			if _, _, err := decodeFiles(damaged, source.Manifest()); !errors.Is(err, image.ErrCorrupt) && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("%s at offset %d: error %v", name, offset, err)
			}
		}
	}
}

func TestFileThatDiffersFromItsHeaderFailsTheReader(t *testing.T) {
	for _, test := range []struct {
		name     string
		offset   int64
		content  []byte
		expected error
	}{
		{"other content", 0, make([]byte, 300), image.ErrCorrupt},
		{"short content", 0, make([]byte, 299), io.ErrUnexpectedEOF},
		{"short content, from inside the file", 200, make([]byte, 299), io.ErrUnexpectedEOF},
	} {
		files := imagetest.NewFiles(1, 300, 20)
		files.Contents[0] = test.content
		if _, err := io.ReadAll(files.NewImage(t).NewReader(test.offset)); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestInvalidHeadersAreRefused(t *testing.T) {
	for name, headers := range map[string][]image.Header{
		"repeated key":   {{Key: 3}, {Key: 3}},
		"decreasing key": {{Key: 3}, {Key: 2}},
		"high key":       {{Key: image.MaxKey + 1}},
		"negative size":  {{Size: -1}},
		"long name":      {{Name: strings.Repeat("x", 1<<16)}},
	} {
		if _, err := image.New(headers, nil); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestManifestLocatesRecordsPastFourGiB(t *testing.T) {
	var headers []image.Header
	for index, length := range []int64{100, 1<<32 - 100, 48, 16 << 30, 1<<32 - 48, 1 << 32, 50} {
		headers = append(headers, image.Header{Key: uint32(index * index * 31), Size: length - 48})
	}
	source, err := image.New(headers, nil)
	if err != nil {
		t.Fatal(err)
	}
	var offset int64
	for _, header := range headers {
		expected := image.Record{Key: header.Key, Offset: offset, Length: header.Size + 48}
		if record, _ := source.Manifest().FindRecord(header.Key); record != expected {
			t.Errorf("record %v, expected %v", record, expected)
		}
		if record, isFound := source.Manifest().FindRecord(header.Key + 1); isFound {
			t.Errorf("an absent key has the record %v", record)
		}
		offset += expected.Length
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(imagetest.NewFiles(1, 0, 300, 20).NewImage(f).Manifest().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := image.DecodeManifest(encoded)
		if err != nil {
			return
		}
		again, err := image.DecodeManifest(manifest.Encode())
		if err != nil || !slices.Equal(slices.Collect(again.Records()), slices.Collect(manifest.Records())) {
			t.Fatalf("the manifest changes in a round trip; error %v", err)
		}
	})
}

func FuzzHeader(f *testing.F) {
	f.Add(readImage(f, imagetest.NewFiles(1, 20).NewImage(f), 0))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		source := bytes.NewReader(encoded)
		if header, err := image.ReadHeader(source); err == nil && header.Length() != int64(len(encoded)-source.Len()) {
			t.Fatalf("a header of %d bytes left %d of %d", header.Length(), source.Len(), len(encoded))
		}
	})
}
