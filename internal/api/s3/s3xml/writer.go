package s3xml

import (
	"fmt"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// Declaration precedes the bytes of a Writer.
	Declaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	// OwnerID is the one account, to which all buckets and access keys belong.
	OwnerID = "smalti"
	// StorageClass is that of every object.
	StorageClass = "STANDARD"

	namespaceAttribute = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

// Writer builds a document. It uses no reflection, because a listing has 6,000 elements.
type Writer struct {
	text      []byte
	openNames []string
}

var writerPool = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter returns a document with an open root element.
func NewWriter(rootName string) *Writer {
	return writerPool.Get().(*Writer).OpenElementWithAttributes(rootName, namespaceAttribute)
}

// NewWriterWithoutNamespace is NewWriter for the documents that have no namespace in S3.
func NewWriterWithoutNamespace(rootName string) *Writer {
	return writerPool.Get().(*Writer).OpenElement(rootName)
}

// EncodeError returns the document of an error.
func EncodeError(err *s3error.Error, resource, requestID string) *Writer {
	return NewWriterWithoutNamespace("Error").
		AddText("Code", err.Code.Name).AddText("Message", err.Message).AddText("Resource", resource).AddText("RequestId", requestID)
}

// FinishDocument closes the open elements and passes the document to consume. Neither may be used afterwards.
func (w *Writer) FinishDocument(consume func(document []byte)) {
	for len(w.openNames) > 0 {
		w.CloseElement()
	}
	consume(w.text)
	w.text = w.text[:0]
	writerPool.Put(w)
}

// OpenElement starts an element that has children.
func (w *Writer) OpenElement(name string) *Writer { return w.OpenElementWithAttributes(name, "") }

// OpenElementWithAttributes does not escape attributes, each of which starts with a space.
func (w *Writer) OpenElementWithAttributes(name, attributes string) *Writer {
	w.text = append(append(append(append(w.text, '<'), name...), attributes...), '>')
	w.openNames = append(w.openNames, name)
	return w
}

// CloseElement ends the innermost open element.
func (w *Writer) CloseElement() *Writer {
	last := len(w.openNames) - 1
	w.text, w.openNames = append(append(append(w.text, "</"...), w.openNames[last]...), '>'), w.openNames[:last]
	return w
}

// AddText adds an element with text.
func (w *Writer) AddText(name, text string) *Writer {
	return w.OpenElement(name).AppendCharacters(text).CloseElement()
}

// AppendCharacters adds text to the open element. As in S3, a control character becomes a reference that
// XML 1.0 does not allow, since a replacement would name another key.
func (w *Writer) AppendCharacters(text string) *Writer {
	start := 0
	for index, character := range text {
		var replacement string
		switch {
		case character > '>' && character != utf8.RuneError:
			continue
		case character == '&':
			replacement = "&amp;"
		case character == '<':
			replacement = "&lt;"
		case character == '>':
			replacement = "&gt;"
		case character < ' ' || character == utf8.RuneError:
			replacement = fmt.Sprintf("&#x%X;", character)
		default:
			continue
		}
		_, size := utf8.DecodeRuneInString(text[index:])
		w.text, start = append(append(w.text, text[start:index]...), replacement...), index+size
	}
	w.text = append(w.text, text[start:]...)
	return w
}

// AddOptionalText omits the element if text is empty.
func (w *Writer) AddOptionalText(name, text string) *Writer {
	if text == "" {
		return w
	}
	return w.AddText(name, text)
}

// AddNumber adds an element with a decimal number.
func (w *Writer) AddNumber(name string, number uint64) *Writer {
	w.text = strconv.AppendUint(w.OpenElement(name).text, number, 10)
	return w.CloseElement()
}

// AddBoolean adds an element with true or false.
func (w *Writer) AddBoolean(name string, value bool) *Writer {
	return w.AddText(name, strconv.FormatBool(value))
}

// AddTime adds an element with a time in Unix milliseconds.
func (w *Writer) AddTime(name string, timeMs int64) *Writer {
	// As in S3, the time has whole seconds, so that it equals Last-Modified.
	w.text = time.Unix(timeMs/1000, 0).UTC().AppendFormat(w.OpenElement(name).text, time.RFC3339)
	w.text = append(w.text[:len(w.text)-1], ".000Z"...)
	return w.CloseElement()
}

// AddETag adds an ETag in quotes.
func (w *Writer) AddETag(etag string) *Writer {
	w.text = append(append(append(w.OpenElement("ETag").text, "&quot;"...), etag...), "&quot;"...)
	return w.CloseElement()
}

// AddOwner adds an element that describes the one account.
func (w *Writer) AddOwner(name string) *Writer {
	return w.OpenElement(name).AddText("ID", OwnerID).AddText("DisplayName", OwnerID).CloseElement()
}

// AddChecksum adds the value of sum, unless that is nil.
func (w *Writer) AddChecksum(sum *schema.Checksum, partCount uint32) *Writer {
	if sum == nil {
		return w
	}
	return w.AddText(checksumPrefix+sum.Algorithm.String(), checksum.FormatValue(sum, partCount))
}

// AddObjectChecksum adds the value and the type of the object's checksum, if it has one.
func (w *Writer) AddObjectChecksum(object *schema.Object) *Writer {
	if object.Checksum == nil {
		return w
	}
	return w.AddChecksum(object.Checksum, object.PartCount).AddText("ChecksumType", checksum.FormatType(object.Checksum))
}

// AddChecksumAlgorithm adds the algorithm and the type of sum, unless that is nil.
func (w *Writer) AddChecksumAlgorithm(sum *schema.Checksum) *Writer {
	if sum == nil {
		return w
	}
	return w.AddText("ChecksumAlgorithm", schema.Checksum_Algorithm_name[int32(sum.Algorithm)]).AddText("ChecksumType", checksum.FormatType(sum))
}
