package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
)

const (
	// maxLineSize is also the size of the read buffer, which longer reads bypass.
	maxLineSize          = 1024
	maxTrailerLineCount  = 8
	trailerSignatureName = "x-amz-trailer-signature"
)

var errTruncatedChunks = s3error.IncompleteBody.Errorf("the aws-chunked body ends before its chunk of size 0")

// ChunkDecoder decodes the content coding aws-chunked:
//
//	SIZE[;chunk-signature=HEX] CRLF CONTENT CRLF    any number of times; SIZE is in hex
//	0[;chunk-signature=HEX] CRLF
//	[TRAILER:VALUE CRLF [x-amz-trailer-signature:HEX CRLF]]
//	CRLF
//
// It returns a chunk's content before it has checked its signature, so only io.EOF validates the content.
type ChunkDecoder struct {
	source                    *bufio.Reader
	trailerName, trailerValue string
	// remainingSize counts the unread content of the current chunk.
	remainingSize int64
	isInChunk     bool
	// chain and chunkHash are nil for unsigned chunks.
	chain          *signature.Chain
	chunkHash      hash.Hash
	chunkSignature string
	err            error
}

// NewChunkDecoder takes a nil chain for unsigned chunks. trailerName is in lower case, or empty for no trailer.
func NewChunkDecoder(source io.Reader, chain *signature.Chain, trailerName string) *ChunkDecoder {
	d := &ChunkDecoder{source: bufio.NewReaderSize(source, maxLineSize), chain: chain, trailerName: trailerName}
	if chain != nil {
		d.chunkHash = sha256.New()
	}
	return d
}

// GetTrailerValue is valid once Read has returned io.EOF. The value of a declared trailer is not empty.
func (d *ChunkDecoder) GetTrailerValue() string { return d.trailerValue }

func (d *ChunkDecoder) Read(buffer []byte) (count int, err error) {
	if d.err == nil && d.remainingSize == 0 {
		d.err = d.startChunk()
	}
	if d.err != nil {
		return 0, d.err
	}
	count, d.err = d.source.Read(buffer[:min(int64(len(buffer)), d.remainingSize)])
	d.remainingSize -= int64(count)
	if d.chain != nil {
		d.chunkHash.Write(buffer[:count])
	}
	if errors.Is(d.err, io.EOF) {
		d.err = errTruncatedChunks
	}
	return count, d.err
}

// startChunk returns io.EOF after the last chunk and a valid trailer.
func (d *ChunkDecoder) startChunk() error {
	if d.isInChunk {
		if line, err := d.readLine(); err != nil {
			return err
		} else if line != "" {
			return s3error.InvalidRequest.Errorf("a chunk of the aws-chunked body is longer than its declared size")
		}
		if err := d.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := d.readLine()
	if err != nil {
		return err
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return s3error.InvalidRequest.Errorf("a chunk of the aws-chunked body has the size %.20q, expected hex digits", sizeText)
	}
	d.remainingSize, d.isInChunk, d.chunkSignature = int64(size), true, strings.TrimPrefix(extension, "chunk-signature=")
	if size > 0 {
		return nil
	}
	if err := d.verifyChunk(); err != nil {
		return err
	}
	return d.readTrailer()
}

func (d *ChunkDecoder) verifyChunk() error {
	if d.chain == nil {
		return nil
	}
	defer d.chunkHash.Reset()
	return d.chain.VerifyChunk(d.chunkSignature, d.chunkHash.Sum(nil))
}

// readTrailer reads to the end of the source. Clients differ in the empty lines that they send.
func (d *ChunkDecoder) readTrailer() error {
	var trailerSignature string
	for range maxTrailerLineCount {
		line, err := d.readLine()
		if err != nil && !errors.Is(err, errTruncatedChunks) {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		switch name, value = strings.ToLower(name), strings.TrimSpace(value); {
		case line == "":
		case name == d.trailerName && name != "" && d.trailerValue == "":
			d.trailerValue = value
		case name == trailerSignatureName:
			trailerSignature = value
		default:
			return s3error.MalformedTrailer.Errorf("the trailer has the field %.100q, but x-amz-trailer is %q", name, d.trailerName)
		}
		if err != nil {
			return d.verifyTrailer(trailerSignature)
		}
	}
	return s3error.MalformedTrailer.Errorf("the trailer has over %d lines", maxTrailerLineCount)
}

func (d *ChunkDecoder) verifyTrailer(trailerSignature string) error {
	switch {
	case d.trailerName == "":
	case d.trailerValue == "":
		return s3error.MalformedTrailer.Errorf("x-amz-trailer is %q, but the body has no such trailer", d.trailerName)
	case d.chain != nil:
		if err := d.chain.VerifyTrailer(trailerSignature, d.trailerName+":"+d.trailerValue+"\n"); err != nil {
			return err
		}
	}
	return io.EOF
}

// readLine returns an unterminated last line with errTruncatedChunks.
func (d *ChunkDecoder) readLine() (string, error) {
	line, err := d.source.ReadSlice('\n')
	if errors.Is(err, io.EOF) {
		err = errTruncatedChunks
	} else if errors.Is(err, bufio.ErrBufferFull) {
		err = s3error.InvalidRequest.Errorf("the aws-chunked body has a line of over %d bytes", maxLineSize)
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}
