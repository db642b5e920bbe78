package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// ErrorClass says what the error of a file system call implies about the disk.
type ErrorClass uint8

const (
	// ClassHarmless is success, or an answer that a working disk gives, such as ENOENT or the end of a file.
	ClassHarmless ErrorClass = iota
	// ClassNoSpace is a full file system or quota.
	ClassNoSpace
	// ClassShortage is a lack of descriptors or memory. It affects all disks of a process alike, and is transient.
	ClassShortage
	// ClassFault is every other error: the device or the file system may be damaged.
	ClassFault

	// ErrorClassCount is the number of classes.
	ErrorClassCount
)

// String returns the class as a label value of a metric.
func (c ErrorClass) String() string {
	return [ErrorClassCount]string{"harmless", "no_space", "shortage", "fault"}[c]
}

// ClassifyError returns the class of err. It lists what is not a fault, because the list of faults
// is open: a bad sector alone gives EIO, ENODATA, EILSEQ or EREMOTEIO.
func ClassifyError(err error) ErrorClass {
	if err == nil {
		return ClassHarmless
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.ENOSPC, syscall.EDQUOT:
		return ClassNoSpace
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOLCK, syscall.EAGAIN, syscall.EINTR:
		return ClassShortage
	}
	for _, harmless := range []error{io.EOF, fs.ErrNotExist, fs.ErrExist, fs.ErrClosed, errors.ErrUnsupported, ErrLocked} {
		if errors.Is(err, harmless) {
			return ClassHarmless
		}
	}
	return ClassFault
}
