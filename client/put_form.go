package client

import (
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strings"
	"sync"
)

// formStream is the file of a form that a gateway receives. It returns io.EOF only after the
// rest of that form, the trailer. Until then its reads return no bytes, and TrailerSize rises.
type formStream interface{ TrailerSize() int64 }

// formEncoder sends a formStream as a form, with one byte of epilogue for each byte of the trailer.
// A server would take a slow trailer for a stall of a raw body.
type formEncoder struct {
	stream     formStream
	boundary   string
	partHeader textproto.MIMEHeader
	// trailerSize is stream.TrailerSize() after the last read.
	trailerSize int64
}

// moveAttributes moves the name and type of the file from the request's header to the part's. It precedes copyContent.
func (e *formEncoder) moveAttributes(header http.Header) {
	form := multipart.NewWriter(nil)
	e.boundary, e.partHeader = form.Boundary(), textproto.MIMEHeader{
		"Content-Disposition": {strings.Replace(header.Get("Content-Disposition"), "inline", "form-data; name=file", 1)},
		"Content-Type":        header["Content-Type"],
	}
	header.Del("Content-Disposition")
	header.Set("Content-Type", form.FormDataContentType())
}

// copyContent has the signature of io.CopyBuffer. A server saves the file only when output ends, also after the closing delimiter.
func (e *formEncoder) copyContent(output io.Writer, content io.Reader, buffer []byte) (size int64, _ error) {
	form := multipart.NewWriter(output)
	_ = form.SetBoundary(e.boundary) // A multipart.Writer has generated it.
	part, err := form.CreatePart(e.partHeader)
	closeForm := sync.OnceValue(form.Close)
	for epilogueSize := int64(0); err == nil; {
		count, readErr := content.Read(buffer)
		if readErr == nil { // After a cancellation, the read may still be running.
			e.trailerSize = e.stream.TrailerSize()
		}
		if count > 0 && epilogueSize > 0 {
			return size, &sourceError{errors.New("content follows the trailer of the form")}
		} else if count > 0 {
			size += int64(count)
			_, err = part.Write(buffer[:count])
		} else if readErr == nil && e.trailerSize > epilogueSize {
			epilogue := buffer[:min(e.trailerSize-epilogueSize, int64(len(buffer)))]
			clear(epilogue)
			epilogueSize += int64(len(epilogue))
			if err = closeForm(); err == nil {
				_, err = output.Write(epilogue)
			}
		}
		if err == nil && readErr == io.EOF {
			return size, closeForm()
		} else if err == nil {
			err = readErr
		}
	}
	return size, err
}
