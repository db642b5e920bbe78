// Package s3xml decodes and encodes the XML documents of S3. Decoding refuses every element that it does not know.
package s3xml

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

const (
	// MaxDocumentSize fits 10,000 parts with checksums, or 1,000 of the longest keys.
	MaxDocumentSize = 4 << 20
	maxElementCount = 50_000
	maxDepth        = 8
	// maxTokenSize bounds one tag or text, since encoding/xml builds all attributes of a tag before it returns any.
	maxTokenSize      = 32 << 10
	maxAttributeCount = 8

	// MemoryFactor covers the copies of a text in a document, in its decoded form, in a call of the index and in the response.
	MemoryFactor = 8
	// tagMemory is half of what an element and its decoded form take, since most have two tags.
	tagMemory = 256
	// tokenMemoryFactor covers a tag that has only empty attributes.
	tokenMemoryFactor = 40
)

// EstimateMemory returns the bytes that a request needs to decode and execute the document in source.
func EstimateMemory(source *io.SectionReader) int {
	var counter tagCounter
	_, _ = io.Copy(&counter, source) // Decoding reports an error of source.
	size := int(source.Size())
	return MemoryFactor*size + tagMemory*min(int(counter), 2*maxElementCount) + tokenMemoryFactor*min(size, maxTokenSize)
}

type tagCounter int

func (c *tagCounter) Write(text []byte) (int, error) {
	*c += tagCounter(bytes.Count(text, []byte("<")))
	return len(text), nil
}

// document is a decoded tree, and the first error in interpreting it. Accessors of a missing or invalid
// element return zero values, so a decoder checks for an error once, with finishDecoding.
type document struct {
	elements []*element
	err      error
}

type element struct {
	document *document
	name     string
	text     []byte
	children []*element
	isKnown  bool
}

// decodeDocument passes the root, which must be named rootName, to interpret.
func decodeDocument[T any](source io.Reader, rootName string, interpret func(root *element) T) (result T, err error) {
	d := &document{}
	if err := d.readElements(source); err != nil {
		return result, s3error.MalformedXML.Errorf("the body is not a valid %s document: %v", rootName, err)
	}
	root := d.elements[0]
	if root.isKnown = root.name == rootName || rootName == completionRootName; !root.isKnown {
		return result, s3error.MalformedXML.Errorf("the root element is %.100q, expected %s", root.name, rootName)
	}
	result = interpret(root)
	return result, d.finishDecoding()
}

func (d *document) readElements(source io.Reader) error {
	limited := &io.LimitedReader{R: source}
	decoder, top := xml.NewDecoder(limited), &element{}
	for stack := []*element{top}; ; {
		limited.N = maxTokenSize
		token, err := decoder.Token()
		if limited.N == 0 {
			return fmt.Errorf("it has a tag or a text near or above the limit of %d bytes", maxTokenSize)
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		parent := stack[len(stack)-1]
		switch token := token.(type) {
		case xml.StartElement:
			if len(stack) > maxDepth || len(d.elements) == maxElementCount {
				return errors.New("it has too many elements, or too deep ones")
			}
			if len(token.Attr) > maxAttributeCount {
				return fmt.Errorf("the element %.100q has %d attributes, above the limit of %d", token.Name.Local, len(token.Attr), maxAttributeCount)
			}
			child := &element{document: d, name: token.Name.Local}
			d.elements, parent.children, stack = append(d.elements, child), append(parent.children, child), append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			parent.text = append(parent.text, token...)
		case xml.Directive:
			return errors.New("it has a document type declaration")
		}
	}
	if len(top.children) != 1 || len(bytes.Trim(top.text, " \t\r\n\ufeff")) > 0 {
		return errors.New("expected exactly one root element, and no text outside it")
	}
	return nil
}

func (d *document) finishDecoding() error {
	for _, e := range d.elements {
		if !e.isKnown {
			e.recordError(s3error.MalformedXML, "the element %.100q is unknown in its position", e.name)
		}
	}
	return d.err
}

func (e *element) recordError(code s3error.Code, format string, arguments ...any) {
	if e.document.err == nil {
		e.document.err = code.Errorf(format, arguments...)
	}
}

// listChildren and the other accessors accept a nil element.
func (e *element) listChildren(name string) (children []*element) {
	if e == nil {
		return nil
	} else if text := bytes.TrimSpace(e.text); len(text) > 0 {
		e.recordError(s3error.MalformedXML, "%s has the text %.100q, expected only elements", e.name, text)
	}
	for _, child := range e.children {
		if child.name == name {
			child.isKnown, children = true, append(children, child)
		}
	}
	return children
}

// getChild returns nil if there is no such child.
func (e *element) getChild(name string) *element {
	children := e.listChildren(name)
	if len(children) == 0 {
		return nil
	} else if len(children) > 1 {
		e.recordError(s3error.MalformedXML, "%s has %d %s elements, expected at most one", e.name, len(children), name)
	}
	return children[0]
}

func (e *element) getRequiredChild(name string) *element {
	child := e.getChild(name)
	if e != nil && child == nil {
		e.recordError(s3error.MalformedXML, "%s has no %s element", e.name, name)
	}
	return child
}

// listBoundedChildren requires 1 to maxCount children.
func (e *element) listBoundedChildren(name string, maxCount int) []*element {
	children := e.listChildren(name)
	if len(children) == 0 || len(children) > maxCount {
		e.recordError(s3error.MalformedXML, "%s has %d %s elements, expected 1 to %d", e.name, len(children), name, maxCount)
		return nil
	}
	return children
}

func (e *element) getText() string {
	if e == nil {
		return ""
	}
	return string(e.text)
}

// getToken returns text in which surrounding white space has no meaning.
func (e *element) getToken() string { return strings.TrimSpace(e.getText()) }

// getNumber returns a number below 2^bitCount, or 0.
func (e *element) getNumber(bitCount int) uint64 {
	number, err := strconv.ParseUint(e.getToken(), 10, bitCount)
	if e != nil && err != nil {
		e.recordError(s3error.InvalidArgument, "%s is %.100q, expected an integer from 0 to %d", e.name, e.text, uint64(1)<<bitCount-1)
	}
	return number
}

func (e *element) getBoolean() bool {
	value, err := strconv.ParseBool(e.getToken())
	if e != nil && err != nil {
		e.recordError(s3error.MalformedXML, "%s is %.100q, expected true or false", e.name, e.text)
	}
	return value
}
