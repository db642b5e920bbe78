package blobapi

import (
	"bytes"
	"errors"
	"io"
	"time"
)

// maxFormPrefixSize covers a first part that bufferField takes for the file, its headers, and the parser's read-ahead.
const maxFormPrefixSize = maxFormOverhead + 4*maxPartHeaderSize

// ErrFileDeadline means that the file of a form has not started by Upload.FileDeadline, or within maxFormPrefixSize bytes.
var ErrFileDeadline = errors.New("the file of the form has not started by its deadline")

// prefixRecorder keeps the bytes of a body up to its file, so that OpenRawForm can return them.
type prefixRecorder struct {
	body     io.Reader
	memory   *reservation
	deadline time.Time // Zero once the file has started.
	prefix   []byte
	// err ends the recording. It is no error of body.
	err error
}

func (r *prefixRecorder) Read(buffer []byte) (int, error) {
	if r.deadline.IsZero() {
		return r.body.Read(buffer)
	}
	if r.err == nil && (len(r.prefix) > maxFormPrefixSize || !time.Now().Before(r.deadline)) {
		r.err = ErrFileDeadline
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.body.Read(buffer)
	previousCapacity := cap(r.prefix)
	r.prefix = append(r.prefix, buffer[:count]...)
	r.err = r.memory.grow(cap(r.prefix) - previousCapacity)
	return count, err
}

// openFormBeforeDeadline is OpenContent for a form with a FileDeadline.
func (u *Upload) openFormBeforeDeadline() (*Content, error) {
	recorder := &prefixRecorder{body: u.Request.Body, memory: &u.content.memory, deadline: u.FileDeadline}
	content, err := u.openBody(recorder, false)
	if recorder.err != nil {
		u.formPrefix = recorder.prefix
		return nil, recorder.err
	}
	recorder.deadline = time.Time{}
	return content, err
}

// OpenRawForm follows ErrFileDeadline. Its content is the whole body, for another node to parse, and its name is the one in the URL.
func (u *Upload) OpenRawForm() (*Content, error) {
	return u.openBody(io.MultiReader(bytes.NewReader(u.formPrefix), u.Request.Body), true)
}
