package blobapi

import (
	"mime"
	"path"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	maxNameLength      = 1024
	maxExtensionLength = 16
)

// Attributes are stored with a file. They are optional, so no value fails an upload.
type Attributes struct {
	Name        string
	ContentType string
	// ModifiedAt is in Unix seconds.
	ModifiedAt int64
}

// Normalize returns the nearest attributes that are safe in a header. A time that is absent, or in the
// future, becomes the current time: Last-Modified must not be after Date (RFC 9110, section 8.8.2.1).
func (a Attributes) Normalize() Attributes {
	if isWindowsPath := strings.HasPrefix(a.Name, `\`) || strings.Index(a.Name, `:\`) == 1; isWindowsPath {
		a.Name = trimDirectory(a.Name)
	}
	return a.sanitize()
}

// NormalizeUpload is Normalize for an upload with token. That of a restore keeps a Windows path, which release 0.1.0 stored as the name.
func (a Attributes) NormalizeUpload(token string) Attributes {
	if strings.HasPrefix(token, protocol.RestoreTokenPrefix) {
		return a.sanitize()
	}
	return a.Normalize()
}

func (a Attributes) sanitize() Attributes {
	if now := time.Now().Unix(); a.ModifiedAt <= 0 || a.ModifiedAt > now {
		a.ModifiedAt = now
	}
	a.Name, a.ContentType = normalizeName(a.Name), normalizeContentType(a.ContentType)
	return a
}

// normalizeName returns UTF-8 text of at most maxNameLength bytes, without control characters.
func normalizeName(name string) string {
	if !utf8.ValidString(name) {
		name = decodeLatin1(name)
	}
	name = strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return '_'
		}
		return character
	}, name)
	if len(name) <= maxNameLength {
		return name
	}
	extension := path.Ext(name[len(name)-maxExtensionLength:])
	return strings.ToValidUTF8(name[:maxNameLength-len(extension)], "") + extension
}

func trimDirectory(name string) string { return name[strings.LastIndexAny(name, `/\`)+1:] }

// decodeLatin1 decodes HTTP's historical character set, whose bytes are the first 256 code points.
func decodeLatin1(text string) string {
	characters := make([]rune, len(text))
	for index := range characters {
		characters[index] = rune(text[index])
	}
	return string(characters)
}

// lenientFileName matches the values that mime.ParseMediaType refuses: unescaped quotes, and unquoted
// spaces or non-ASCII bytes.
var lenientFileName = regexp.MustCompile(`(?is)(?:^|;)\s*filename\s*=\s*(?:"(.*?)"|([^;]*?))\s*(?:;|$)`)

// parseFileName returns the filename parameter of a Content-Disposition header, or "".
func parseFileName(disposition string) string {
	if disposition == "" {
		return ""
	}
	// An unescaped Windows path would lose each backslash that precedes punctuation.
	hasRawPath := strings.Contains(disposition, `:\`) && !strings.Contains(disposition, `:\\`) && !strings.Contains(disposition, `\"`)
	if _, parameters, err := mime.ParseMediaType(disposition); err == nil && !hasRawPath {
		return parameters["filename"]
	}
	if match := lenientFileName.FindStringSubmatch(disposition); match != nil {
		return match[1] + match[2]
	}
	return ""
}
