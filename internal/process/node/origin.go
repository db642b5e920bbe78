package node

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"unicode"
)

var defaultPorts = map[string]uint64{"http": 80, "https": 443}

// parseOrigin returns "*", or text as a browser serializes it in the Origin header (RFC 6454).
func parseOrigin(text string) (string, error) {
	if text = strings.TrimSpace(text); text == "*" {
		return text, nil
	}
	if !strings.Contains(text, "://") {
		return "", fmt.Errorf("%q has no scheme", text)
	}
	parsed, err := url.Parse(strings.ToLower(strings.TrimSuffix(text, "/")))
	switch {
	case err != nil:
		return "", err
	case parsed.Scheme == "" || parsed.Hostname() == "":
		return "", fmt.Errorf("%q has no scheme or no host", text)
	case parsed.User != nil || parsed.Path != "" || strings.ContainsAny(text, "?#"):
		return "", fmt.Errorf("%q has a user, a path, a query or a fragment", text)
	case strings.ContainsAny(parsed.Host, "*,;"):
		return "", fmt.Errorf("%q has a wildcard or several hosts", text)
	case strings.ContainsFunc(parsed.Host, func(character rune) bool { return character > unicode.MaxASCII }):
		return "", fmt.Errorf("%q has a host that is not ASCII, which browsers send as Punycode (xn--)", text)
	}
	portText := ""
	if parsed.Port() != "" {
		port, err := strconv.ParseUint(parsed.Port(), 10, 16)
		if err != nil {
			return "", fmt.Errorf("port of %q: %w", text, err)
		}
		if port != defaultPorts[parsed.Scheme] {
			portText = strconv.FormatUint(port, 10)
		}
	}
	return parsed.Scheme + "://" + strings.TrimSuffix(net.JoinHostPort(parsed.Hostname(), portText), ":"), nil
}
