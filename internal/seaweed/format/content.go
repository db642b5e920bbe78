package format

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// maxManifestSize allows about 250,000 chunks.
const maxManifestSize = 16 << 20

// Manifest lists the needles, in any volume, that make up a large file.
type Manifest struct {
	Name        string  `json:"name"`
	ContentType string  `json:"mime"`
	Chunks      []Chunk `json:"chunks"`
	// Size is that of the chunks. SeaweedFS ignores the one that is stated.
	Size int64 `json:"-"`
}

// Chunk is a part of a manifest's file.
type Chunk struct {
	ID     string `json:"fid"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
}

// IsManifest reports whether the needle's content is a Manifest.
func (n *Needle) IsManifest() bool { return n.flags&flagManifest != 0 }

// isCompressed needs both the flag and gzip's magic number, because each occurs without the other.
func (n *Needle) isCompressed() bool {
	var magic [2]byte
	return n.flags&flagCompressed != 0 && readExactly(n.data, magic[:], 0) == nil && magic == [2]byte{0x1f, 0x8b}
}

// InvertCompressionFlag returns the needle as damage to that flag would leave it.
func (n Needle) InvertCompressionFlag() *Needle {
	n.flags ^= flagCompressed
	return &n
}

// GetStoredContent returns the content if it is stored as it is, and nil if it is compressed. Reading it checks nothing.
func (n *Needle) GetStoredContent() *io.SectionReader {
	if n.isCompressed() {
		return nil
	}
	return io.NewSectionReader(n.data, 0, n.data.Size())
}

// OpenContent returns the content as it was uploaded. Damage is an error that comes before the end.
func (n *Needle) OpenContent() (io.Reader, error) {
	data := n.openData()
	if !n.isCompressed() {
		return data, nil
	}
	content, err := gzip.NewReader(data)
	if err != nil {
		return nil, newDamageError("decompress: %w", err)
	}
	return decompressor{content}, nil
}

type decompressor struct{ source *gzip.Reader }

func (d decompressor) Read(buffer []byte) (int, error) {
	size, err := d.source.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncation.
		return 0, newDamageError("decompress: %w", err)
	}
	return size, err
}

// CopyContent writes the content to destination, and returns its size and its CRC-32C.
func (n *Needle) CopyContent(destination io.Writer) (size int64, checksum uint32, err error) {
	content, err := n.OpenContent()
	if err != nil {
		return 0, 0, err
	}
	hash := crc32.New(castagnoli)
	size, err = io.CopyBuffer(io.MultiWriter(hash, destination), content, make([]byte, min(max(n.data.Size(), 512), 32<<10)))
	return size, hash.Sum32(), err
}

// ReadManifest returns the manifest with its chunks in order. They cover the file exactly.
func (n *Needle) ReadManifest() (*Manifest, error) {
	content, err := n.OpenContent()
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(content, maxManifestSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxManifestSize {
		return nil, fmt.Errorf("the chunk manifest exceeds %d bytes", maxManifestSize)
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(text, manifest); err != nil {
		return nil, fmt.Errorf("parse the chunk manifest: %w", err)
	}
	slices.SortStableFunc(manifest.Chunks, func(a, b Chunk) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, chunk := range manifest.Chunks {
		if end := manifest.Size; chunk.Offset != end || chunk.Size < 0 || end+chunk.Size < 0 {
			return nil, fmt.Errorf("chunk %.64q has offset %d and size %d, expected offset %d", chunk.ID, chunk.Offset, chunk.Size, end)
		}
		manifest.Size += chunk.Size
	}
	return manifest, nil
}
