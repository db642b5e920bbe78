package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// ReadSegments visits the segments of a history file, which is a gob stream of them.
func ReadSegments(path string, visit func(*Segment) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for {
		var segment Segment
		if err := decoder.Decode(&segment); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read history %s: %w", path, err)
		}
		if err := visit(&segment); err != nil {
			return err
		}
	}
}
