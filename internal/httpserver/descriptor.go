package httpserver

import (
	"errors"
	"os"
	"syscall"
)

// spareDescriptor lets a process at its limit of descriptors accept a connection in order to reset it.
// In the backlog, the connection would look established, and its client would wait instead of trying another node.
type spareDescriptor struct{ file *os.File }

// acquire returns false if the descriptor is not held and none is free.
func (d *spareDescriptor) acquire() bool {
	var err error
	if d.file == nil {
		d.file, err = os.Open(os.DevNull)
	}
	return !isOutOfDescriptors(err)
}

// release reports whether it has freed a descriptor.
func (d *spareDescriptor) release() bool {
	err := d.file.Close() // A nil file returns os.ErrInvalid.
	d.file = nil
	return err == nil
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
