package image

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sort"
)

// OpenFunc returns the content of the file of header, from offset on. It must be safe for concurrent use.
type OpenFunc func(header Header, offset int64) (io.ReadCloser, error)

// Image produces the bytes of an image from its files, at any offset, without storing them.
type Image struct {
	headers  []Header
	manifest *Manifest
	open     OpenFunc
}

// New returns the image of the files of headers, whose keys must increase.
func New(headers []Header, open OpenFunc) (*Image, error) {
	manifest := &Manifest{}
	for index, header := range headers {
		if err := header.checkLimits(); err != nil {
			return nil, err
		}
		if index > 0 && header.Key <= headers[index-1].Key {
			return nil, fmt.Errorf("key %d follows key %d", header.Key, headers[index-1].Key)
		}
		if err := manifest.add(header.Key, header.Length()+header.Size); err != nil {
			return nil, err
		}
	}
	manifest.trim()
	return &Image{headers: headers, manifest: manifest, open: open}, nil
}

// Manifest returns the locations of the records.
func (i *Image) Manifest() *Manifest { return i.manifest }

// NewReader returns the bytes of the image from offset on. It has at most one file open, and checks each file that it reads whole.
func (i *Image) NewReader(offset int64) io.ReadCloser {
	index := sort.Search(len(i.headers), func(index int) bool { return i.manifest.getOffset(index+1) > offset })
	return &reader{open: i.open, headers: i.headers[index:], skippedLength: offset - i.manifest.getOffset(index)}
}

type reader struct {
	open OpenFunc
	// headers starts with the record that is read next, without its first skippedLength bytes.
	headers       []Header
	skippedLength int64
	// record and file are nil between two records.
	record io.Reader
	file   io.Closer
}

func (r *reader) Read(output []byte) (int, error) {
	if r.record == nil {
		if len(r.headers) == 0 {
			return 0, io.EOF
		}
		if err := r.openRecord(); err != nil {
			return 0, err
		}
	}
	count, err := r.record.Read(output)
	if errors.Is(err, io.EOF) {
		err = r.Close()
	}
	return count, err
}

func (r *reader) openRecord() error {
	header := r.headers[0]
	contentOffset := max(r.skippedLength-header.Length(), 0)
	file, err := r.open(header, contentOffset)
	if err != nil {
		return fmt.Errorf("open key %d: %w", header.Key, rejectEOF(err))
	}
	content := &contentReader{source: file, header: header, offset: contentOffset, isPartial: contentOffset > 0}
	r.file, r.record = file, io.MultiReader(bytes.NewReader(header.encode()[r.skippedLength-contentOffset:]), content)
	r.headers, r.skippedLength = r.headers[1:], 0
	return nil
}

func (r *reader) Close() error {
	file := r.file
	if r.record, r.file = nil, nil; file == nil {
		return nil
	}
	return file.Close()
}
