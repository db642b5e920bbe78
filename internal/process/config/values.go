package config

import (
	"fmt"
	"math"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, written as a plain number or with a suffix such as 64MiB or 2GB.
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	// ParseBytes drops commas, which would read "1,5GiB" as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("invalid size %q: expected bytes or a number with a unit, such as 64MiB or 1.5GB", text)
	}
	*s = Size(size)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String returns the exact size, in the largest binary unit that divides it.
func (s Size) String() string {
	unit := ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if s == 0 || s%1024 != 0 {
			break
		}
		s, unit = s/1024, larger
	}
	return strconv.FormatInt(int64(s), 10) + unit
}

// ParseAddress returns address as host:port, with defaultPort if it has none.
// It accepts the address of a node as a browser shows it, such as http://host:9333/.
func ParseAddress(address string, defaultPort int) (string, error) {
	text := strings.ToLower(strings.TrimSpace(address))
	text = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(text, "http://"), "https://"), "/")
	host, port, err := net.SplitHostPort(text)
	if err != nil {
		host, port = strings.Trim(text, "[]"), strconv.Itoa(defaultPort)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	isHostValid := net.ParseIP(host) != nil || host != "" && !strings.ContainsAny(host, ":/\\@?#, ")
	if err != nil || number == 0 || !isHostValid {
		return "", fmt.Errorf("invalid address %q: expected host or host:port", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(number, 10)), nil
}

// ParsePublicAddress parses host[:port] as ParseAddress does. It keeps a URL as it is, with its default
// port and its path, but omits the scheme if that is ownScheme.
func ParsePublicAddress(address string, defaultPort int, ownScheme string) (string, error) {
	if !strings.Contains(address, "://") {
		return ParseAddress(address, defaultPort)
	}
	parsed, err := url.Parse(strings.TrimSpace(address))
	if err == nil {
		_, err = ParseAddress(parsed.Host, defaultPort)
	}
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.ContainsAny(address, "@?#") {
		return "", fmt.Errorf("invalid URL %q: expected http[s]://host[:port][/path]", address)
	}
	normalized := parsed.Scheme + "://" + strings.ToLower(parsed.Host) + strings.TrimRight(parsed.EscapedPath(), "/")
	return strings.TrimPrefix(normalized, ownScheme+"://"), nil
}

// ParseAddresses applies ParseAddress to a list, and refuses duplicates.
func ParseAddresses(addresses []string, defaultPort int) ([]string, error) {
	parsed := make([]string, len(addresses))
	isListed := make(map[string]bool)
	for i, address := range addresses {
		var err error
		if parsed[i], err = ParseAddress(address, defaultPort); err != nil {
			return nil, err
		}
		if isListed[parsed[i]] {
			return nil, fmt.Errorf("address %s is listed twice", parsed[i])
		}
		isListed[parsed[i]] = true
	}
	return parsed, nil
}

// The default ports of the roles.
const (
	DefaultMetadataPort = 9333
	DefaultIndexPort    = 9360
	DefaultGatewayPort  = 9380
	DefaultVolumePort   = 9400
)
