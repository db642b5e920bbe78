package blobapi

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Header values are shared between replies to avoid an allocation each. They are never modified.
var (
	acceptRanges = []string{"bytes"}
	noSniff      = []string{"nosniff"}
	trueValue    = []string{"true"}
	// A sandboxed document has an origin of its own, and runs no script. Browsers play no media in one.
	sandboxPolicy = []string{"sandbox"}
)

// NewCacheControl returns the Cache-Control header of reads. Content never changes, so maxAge only bounds how long
// a cache outlives a delete. With 0, a cache may store the file, but revalidates it for each request.
func NewCacheControl(maxAge time.Duration) []string {
	if maxAge == 0 {
		return []string{"no-cache"}
	}
	return []string{"max-age=" + strconv.FormatInt(int64(maxAge/time.Second), 10)}
}

func formatETag(checksum uint32) string {
	var raw [4]byte
	binary.BigEndian.PutUint32(raw[:], checksum)
	return string(append(hex.AppendEncode(append(make([]byte, 0, 10), '"'), raw[:]), '"'))
}

// maxHTTPTime is the last second of the year 9999.
const maxHTTPTime = 253402300799

// formatTime fills in http.TimeFormat. Interpreting that layout was a fiftieth of the CPU of a cached read.
func formatTime(unixSeconds int64) string {
	t := time.Unix(min(max(unixSeconds, 0), maxHTTPTime), 0).UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	text := []byte(http.TimeFormat)
	copy(text[0:3], t.Weekday().String())
	copy(text[8:11], month.String())
	for _, field := range [...]struct{ offset, value int }{{5, day}, {12, year / 100}, {14, year % 100}, {17, hour}, {20, minute}, {23, second}} {
		text[field.offset], text[field.offset+1] = byte('0'+field.value/10), byte('0'+field.value%10)
	}
	return string(text)
}

func (h *Handler) serveRead(w http.ResponseWriter, r fileRequest) (int64, error) {
	ctx := r.Context()
	file, err := h.Backend.OpenFile(r.Request, r.id, predictRange(r.Request))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info := file.GetInfo()
	contentType, err := findContentType(ctx, file, &info)
	if err != nil {
		return 0, err
	}
	h.setFileHeaders(w.Header(), r, &info, contentType)

	reply := &contentReply{ResponseWriter: w, ctx: ctx, file: file, size: info.Size}
	if len(r.Header["Range"])+len(r.Header["If-Match"])+len(r.Header["If-None-Match"])+
		len(r.Header["If-Modified-Since"])+len(r.Header["If-Unmodified-Since"]) == 0 {
		w.Header()["Content-Length"] = []string{strconv.FormatInt(info.Size, 10)}
		reply.WriteHeader(http.StatusOK)
		if r.Method == http.MethodGet {
			reply.err = file.WriteRange(ctx, reply, 0, info.Size)
		}
	} else {
		normalizeRangeHeader(r.Header, info.Size)
		if multiRange, isMultiRange := file.(MultiRangeFile); isMultiRange && r.Method == http.MethodGet && strings.Contains(r.Header.Get("Range"), ",") {
			if reply.err = multiRange.OpenRanges(ctx, r.Header.Get("Range")); reply.err != nil {
				return reply.finish()
			}
		}
		seeker := &fileSeeker{reply: reply}
		http.ServeContent(reply, r.Request, "", time.Unix(info.ModifiedAt, 0), seeker)
		seeker.close()
	}
	return reply.finish()
}

func (h *Handler) setFileHeaders(header http.Header, r fileRequest, info *FileInfo, contentType string) {
	values := []string{
		contentType, formatETag(info.Checksum), formatTime(info.ModifiedAt),
		formatDisposition(r, cmp.Or(r.pathName, info.Name)),
	}
	header["Content-Type"], header["Etag"], header["Last-Modified"] = values[0:1:1], values[1:2:2], values[2:3:3]
	if values[3] != "" {
		header["Content-Disposition"] = values[3:]
	}
	header["Accept-Ranges"], header["Cache-Control"] = acceptRanges, h.CacheControl
	if info.ContentType == "" {
		header[protocol.GuessedTypeHeader] = trueValue
	}
	if info.CacheControl != "" {
		header["Cache-Control"], header[protocol.CollectionCacheHeader] = h.resolveCacheControl(info.CacheControl), []string{info.CacheControl}
	}
	DisableScripts(header, contentType)
}

// resolveCacheControl applies this node's setting if the file's collection has none.
func (h *Handler) resolveCacheControl(ofFile string) []string {
	limit, hasLimit := protocol.FindCacheLimit(ofFile)
	if !hasLimit {
		return []string{ofFile}
	}
	return NewCacheControl(min(h.CacheMaxAge, limit))
}

// DisableScripts adds the headers that keep a browser from running content of this type as a page of the server's origin.
func DisableScripts(header http.Header, contentType string) {
	header["X-Content-Type-Options"] = noSniff
	if !isPassive(contentType) {
		header["Content-Security-Policy"] = sandboxPolicy
	}
}

// formatDisposition percent-encodes a name that is not printable ASCII.
func formatDisposition(r fileRequest, name string) string {
	isDownload, _ := strconv.ParseBool(cmp.Or(r.query.Get("dl"), "0")) // Any other value means inline.
	switch {
	case isDownload && name == "":
		return "attachment"
	case isDownload:
		return mime.FormatMediaType("attachment", map[string]string{"filename": name})
	case name == "":
		return ""
	}
	return mime.FormatMediaType("inline", map[string]string{"filename": name})
}
