package s3

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	defaultContentType = "binary/octet-stream"
	// A download copies through a buffer of largeBufferSize, or of smallBufferSize while many slow ones hold memory.
	largeBufferSize = 256 << 10
	smallBufferSize = 16 << 10
)

// selection is the part of an object that a GET or a HEAD describes.
type selection struct {
	objects.Range
	isPartial bool
	// checksum is that of exactly these bytes, or nil.
	checksum *schema.Checksum
}

func (r *request) selectContent(object objects.Object) (selected selection, err error) {
	if err := checkReadConditions(r.Header, "", object); err != nil {
		return selected, err
	}
	rangeText := r.Header.Get("Range")
	if r.query.Has("partNumber") {
		if rangeText != "" {
			return selected, s3error.InvalidRequest.Errorf("the request has both Range and partNumber")
		}
		return r.selectPart(object)
	}
	if !isRangeCurrent(r.Header, object) {
		rangeText = ""
	}
	if selected.Range, selected.isPartial, err = parseRange(rangeText, int64(object.Size)); err != nil {
		r.setHeader("Content-Range", "bytes */"+strconv.FormatUint(object.Size, 10))
	} else if selected.Length == int64(object.Size) {
		selected.checksum = object.Checksum
	}
	return selected, err
}

func (r *request) selectPart(object objects.Object) (selection, error) {
	number, err := r.parsePartNumber()
	if err != nil {
		return selection{}, err
	}
	part, err := r.handler.store.GetObjectPart(r.ctx, object, number)
	if err != nil {
		return selection{}, err
	}
	content := part.Content
	return selection{objects.Range{Offset: int64(part.Offset), Length: int64(content.Size)}, content.Size > 0, content.Checksum}, nil
}

func (r *request) getObject() error {
	overrides, err := r.parseOverrides()
	if err != nil {
		return err
	}
	var selected selection
	object, body, err := r.session.OpenObject(r.ctx, r.path, func(object objects.Object) (_ objects.Range, err error) {
		if selected, err = r.selectContent(object); r.Method == http.MethodHead {
			return objects.Range{}, err
		}
		return selected.Range, err
	})
	if errors.Is(err, errNotModified) {
		r.setObjectHeaders(object, overrides)
		return r.writeStatus(http.StatusNotModified, nil)
	} else if err != nil {
		return err
	}
	defer body.Close()
	if r.Method == http.MethodGet {
		r.contentSize = selected.Length
	}
	return r.sendContent(body, func() {
		r.setObjectHeaders(object, overrides)
		r.writeSelectionHeaders(object, selected)
	})
}

// parseOverrides returns the headers that the parameters response-* replace.
func (r *request) parseOverrides() (overrides []*schema.Pair, err error) {
	for parameter, values := range r.query {
		name, isOverride := strings.CutPrefix(parameter, "response-")
		// Version 2 signs these parameters only in lower case.
		if isOverride = isOverride && name == strings.ToLower(name); !isOverride {
			continue
		}
		if name = http.CanonicalHeaderKey(name); name == "Content-Type" || slices.Contains(storedHeaders, name) {
			overrides = append(overrides, &schema.Pair{Key: name, Value: []byte(values[0])})
		}
	}
	if overrides != nil && r.session.IsAnonymous() {
		return nil, s3error.InvalidRequest.Errorf("only a signed request may have the parameters response-*")
	}
	return overrides, nil
}

func (r *response) setObjectHeaders(object objects.Object, overrides []*schema.Pair) {
	r.setETag(object.FormatETag())
	r.setLastModified(object)
	r.setExpiration(object)
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Type", cmp.Or(string(object.Metadata.GetContentType()), defaultContentType))
	for _, pair := range slices.Concat(object.Metadata.GetHeaders(), overrides) {
		r.setHeader(pair.Key, string(pair.Value))
	}
	if len(object.Tags) > 0 {
		r.setHeader("X-Amz-Tagging-Count", strconv.Itoa(len(object.Tags)))
	}
	blobapi.DisableScripts(r.writer.Header(), r.writer.Header().Get("Content-Type"))
}

func (r *response) setLastModified(object objects.Object) {
	r.setHeader("Last-Modified", formatHTTPTime(time.UnixMilli(object.ModifyTimeMs)))
}

func (r *request) writeSelectionHeaders(object objects.Object, selected selection) {
	if selected.checksum != nil && strings.EqualFold(r.Header.Get(checksumModeHeader), "ENABLED") {
		r.setChecksum(selected.checksum, object.PartCount)
		r.setChecksumType(object.Checksum)
	}
	if object.PartCount > 0 && r.query.Has("partNumber") {
		r.setHeader("X-Amz-Mp-Parts-Count", strconv.Itoa(int(object.PartCount)))
	}
	r.setHeader("Content-Length", strconv.FormatInt(selected.Length, 10))
	status := http.StatusOK
	if selected.isPartial {
		status = http.StatusPartialContent
		r.setHeader("Content-Range", "bytes "+strconv.FormatInt(selected.Offset, 10)+"-"+
			strconv.FormatInt(selected.Offset+selected.Length-1, 10)+"/"+strconv.FormatUint(object.Size, 10))
	}
	r.phase = phaseSendingContent
	r.writer.WriteHeader(status)
}

// sendContent copies contentSize bytes. It calls writeHeaders after the first read, whose failure thus gets a status.
func (r *request) sendContent(body io.Reader, writeHeaders func()) error {
	// The Go client holds a short range in memory, and the buffers of a connection for a longer one.
	budget, sourceSize, bufferSize := r.handler.config.ReadBuffers, int(r.contentSize), int64(smallBufferSize)
	if r.contentSize > protocol.MaxInlineSize {
		sourceSize = smallBufferSize
	}
	if err := budget.Reserve(sourceSize, bufferpool.GetDownloadShare(r.contentSize)); err != nil {
		return err
	}
	defer budget.Unreserve(sourceSize)
	if budget.HasRoom(bufferpool.ShareOptional) {
		bufferSize = largeBufferSize
	}
	buffer := budget.Get(int(min(bufferSize, r.contentSize)))
	defer buffer.Release()
	for remainingSize := r.contentSize; remainingSize > 0 || r.phase == phaseUnstarted; {
		count, err := io.ReadFull(body, buffer.Bytes[:min(int64(len(buffer.Bytes)), remainingSize)])
		if err != nil {
			return err
		}
		if r.phase == phaseUnstarted {
			writeHeaders()
		}
		if _, err := r.writer.Write(buffer.Bytes[:count]); err != nil {
			r.contentSize -= remainingSize
			return nil // The client has left, as a video player does when it seeks.
		}
		remainingSize -= int64(count)
	}
	return nil
}

func (r *request) getObjectAttributes() error {
	object, err := r.session.GetObject(r.ctx, r.path)
	if err != nil {
		return err
	}
	if err := checkReadConditions(r.Header, "", object); errors.Is(err, errNotModified) {
		r.setLastModified(object)
		return r.writeStatus(http.StatusNotModified, nil)
	} else if err != nil {
		return err
	}
	document := s3xml.NewWriter("GetObjectAttributesResponse")
	names := strings.Split(strings.ReplaceAll(strings.Join(r.Header["X-Amz-Object-Attributes"], ","), " ", ""), ",")
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		switch name {
		case "ETag":
			document.AddText(name, object.FormatETag())
		case "ObjectSize":
			document.AddNumber(name, object.Size)
		case "StorageClass":
			document.AddText(name, s3xml.StorageClass)
		case "Checksum":
			if object.Checksum != nil {
				document.OpenElement(name).AddObjectChecksum(object.Object).CloseElement()
			}
		case "ObjectParts":
			if err := r.addObjectParts(document, object); err != nil {
				return err
			}
		default:
			return s3error.InvalidArgument.Errorf("x-amz-object-attributes has %q, expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize", name)
		}
	}
	r.setLastModified(object)
	return r.writeDocument(http.StatusOK, document)
}

func (r *request) addObjectParts(document *s3xml.Writer, object objects.Object) error {
	marker, markerErr := parseCount("x-amz-part-number-marker", r.Header.Get("X-Amz-Part-Number-Marker"), 0)
	limit, limitErr := parsePageSize("x-amz-max-parts", r.Header.Get("X-Amz-Max-Parts"))
	if err := cmp.Or(markerErr, limitErr); err != nil || object.PartCount == 0 {
		return err
	}
	parts, err := r.handler.store.ListObjectParts(r.ctx, object, marker, limit)
	document.OpenElement("ObjectParts").AddNumber("PartsCount", uint64(object.PartCount))
	addPartPage(document, marker, limit, marker+uint32(len(parts)) < object.PartCount, parts, func(*schema.Part) {})
	document.CloseElement()
	return err
}
