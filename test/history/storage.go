package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// A history file is a gob stream: the History without its operations, then the
// operations in chunks, since gob buffers each value whole.

// Save writes the history to path.
func (h *History) Save(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	encoder := gob.NewEncoder(file)
	header := *h
	header.Operations = nil
	if err := encoder.Encode(header); err != nil {
		return fmt.Errorf("write history %s: %w", path, err)
	}
	for chunk := range slices.Chunk(h.Operations, chunkLength) {
		if err := encoder.Encode(chunk); err != nil {
			return fmt.Errorf("write history %s: %w", path, err)
		}
	}
	return nil
}

// Load reads a history that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	var h History
	if err := decoder.Decode(&h); err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	for {
		var chunk []Operation
		if err := decoder.Decode(&chunk); errors.Is(err, io.EOF) {
			return &h, nil
		} else if err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
		h.Operations = append(h.Operations, chunk...)
	}
}
