package blobapi

import (
	"bytes"
	"context"
	"path"
	"strings"

	"github.com/gabriel-vasile/mimetype"
)

const (
	maxContentTypeLength = 255
	// sniffLength is how much content decides the type. Media formats state theirs in the first bytes.
	sniffLength = 512

	binaryType = "application/octet-stream"
)

// extensionTypes replaces mime.TypeByExtension, whose result depends on the host's tables and thus on the
// replica. It has the text formats, which content does not identify, and the common media formats.
var extensionTypes = map[string]string{
	".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".png": "image/png", ".gif": "image/gif", ".webp": "image/webp",
	".avif": "image/avif", ".heic": "image/heic", ".heif": "image/heif", ".svg": "image/svg+xml",
	".mp4": "video/mp4", ".mov": "video/quicktime", ".webm": "video/webm", ".mkv": "video/matroska", ".3gp": "video/3gpp",
	".ts": "video/mp2t", ".m3u8": "application/vnd.apple.mpegurl", ".mpd": "application/dash+xml",
	".mp3": "audio/mpeg", ".m4a": "audio/mp4", ".flac": "audio/flac", ".pdf": "application/pdf", ".json": "application/json",
	".txt": "text/plain; charset=utf-8", ".csv": "text/csv; charset=utf-8", ".vtt": "text/vtt; charset=utf-8",
	".html": "text/html; charset=utf-8", ".htm": "text/html; charset=utf-8", ".xml": "text/xml; charset=utf-8",
	".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".mjs": "text/javascript; charset=utf-8",
	".docx": "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	".xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	".pptx": "application/vnd.openxmlformats-officedocument.presentationml.presentation",
}

// getTypeOfName returns "" for an unknown extension.
func getTypeOfName(name string) string { return extensionTypes[strings.ToLower(path.Ext(name))] }

// findContentType returns the stored type or else, as SeaweedFS does, the type of the name or the content.
func findContentType(ctx context.Context, file File, info *FileInfo) (string, error) {
	if info.ContentType != "" {
		return info.ContentType, nil
	}
	if contentType := getTypeOfName(info.Name); contentType != "" {
		return contentType, nil
	}
	if info.Size == 0 {
		return binaryType, nil
	}
	var prefix bytes.Buffer
	err := file.WriteRange(ctx, &prefix, 0, min(info.Size, sniffLength))
	return mimetype.Detect(prefix.Bytes()).String(), err
}

// splitContentType returns type/subtype in lower case, and the text of the parameters.
func splitContentType(contentType string) (mediaType, parameters string) {
	mediaType, parameters, _ = strings.Cut(contentType, ";")
	return strings.ToLower(strings.TrimSpace(mediaType)), parameters
}

// normalizeContentType returns "" for a value that says nothing about the content. It keeps parameters as
// they are if a header can hold them, because browsers send some unquoted: video/webm;codecs=vp8,opus.
func normalizeContentType(contentType string) string {
	mediaType, _ := splitContentType(contentType)
	topLevelType, subtype, _ := strings.Cut(mediaType, "/")
	switch {
	case !isTypeName(topLevelType) || !isTypeName(subtype) || len(mediaType) > maxContentTypeLength:
		return ""
	case mediaType == binaryType || mediaType == "application/x-www-form-urlencoded": // curl's default.
		return ""
	case len(contentType) > maxContentTypeLength || strings.ContainsFunc(contentType, isNotPrintableASCII):
		return mediaType
	}
	return strings.TrimSpace(contentType)
}

func isNotPrintableASCII(character rune) bool { return character < ' ' || character > '~' }

// isTypeName reports whether name has only the characters of RFC 6838, section 4.2, which exclude the wildcard.
func isTypeName(name string) bool {
	return name != "" && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789!#$&-^_.+") == ""
}

// isPassive reports whether a browser runs no script in a document of the type.
func isPassive(contentType string) bool {
	mediaType, parameters := splitContentType(contentType)
	topLevelType, subtype, _ := strings.Cut(mediaType, "/")
	isMedia := topLevelType == "image" || topLevelType == "video" || topLevelType == "audio" || mediaType == "application/ogg"
	return (isMedia || mediaType == binaryType) && isTypeName(subtype) && !strings.Contains(subtype, "xml") && !mayHideType(parameters)
}

// mayHideType reports whether parameters may hold a second type. Browsers take the last of a comma-separated list.
func mayHideType(parameters string) bool { return strings.Contains(parameters, "/") }
