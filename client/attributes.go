package client

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxAttributeEndLength is more than a server keeps of either end of a name or type. Both ends fit in its limit on headers, also when escaped.
const maxAttributeEndLength = 1200

// shortenAttribute removes the middle of a value that is too long for a header.
func shortenAttribute(value string) string {
	if len(value) <= 2*maxAttributeEndLength {
		return value
	}
	head, tail := value[:maxAttributeEndLength], value[len(value)-maxAttributeEndLength:]
	if utf8.ValidString(value) {
		head, tail = strings.ToValidUTF8(head, ""), strings.ToValidUTF8(tail, "")
	}
	return head + tail
}

// encodeContentType replaces the control characters, which a header cannot hold, with characters that a server repairs in the same way.
func encodeContentType(contentType string) string {
	return shortenAttribute(strings.Map(func(character rune) rune {
		switch {
		case !unicode.IsControl(character):
			return character
		case unicode.IsSpace(character):
			return '\u00a0'
		}
		return unicode.ReplacementChar
	}, contentType))
}
