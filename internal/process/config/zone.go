package config

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxZoneLength = 64

// ParseZone returns the name of a zone without surrounding white space. An empty name is no zone.
func ParseZone(text string) (string, error) {
	zone := strings.TrimSpace(text)
	if len(zone) > maxZoneLength || !utf8.ValidString(zone) || strings.ContainsFunc(zone, func(r rune) bool { return r == '/' || !unicode.IsPrint(r) }) {
		return "", fmt.Errorf(`zone is %.80q, expected up to %d bytes of printable characters other than "/"`, zone, maxZoneLength)
	}
	return zone, nil
}
