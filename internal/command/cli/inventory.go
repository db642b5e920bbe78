package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode"
)

// maxInventoryBytes leaves 2 KiB for each of 2,000 servers.
const maxInventoryBytes = 4 << 20

var (
	// serverAddressPattern matches HOST:PORT, alone, as a URL, or at an end of a list in brackets.
	serverAddressPattern = regexp.MustCompile(`^\[??(?i:https?://)?((?:\[[\w:.%]+\]|[\pL\w][\pL\w.-]*):\d{1,5})/?\]?$`)
	// timeOfDayPattern matches a column that only looks like an address.
	timeOfDayPattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\dT)?\d+:\d+$`)
	// inventoryHeaderPattern matches a line of column names.
	inventoryHeaderPattern = regexp.MustCompile(`(?i)(^|[\s,;|"'\[_])(address(es)?|hosts?|servers?|urls?)($|[\s,;|"'\]:])`)
)

func readInventoryFile(path string) (addresses []string, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	if addresses, err = parseInventory(file); err != nil {
		return nil, fmt.Errorf("inventory %s: %w", path, err)
	}
	return addresses, nil
}

// parseInventory returns every HOST:PORT in a list. It ignores other columns, comments, and all up to a line of column names.
// It refuses any other line without an address, since that may name a server.
func parseInventory(input io.Reader) (addresses []string, err error) {
	limited := &io.LimitedReader{R: input, N: maxInventoryBytes + 1}
	scanner := newLineReader(limited).scanner
	scanner.Buffer(nil, maxInventoryBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line, _, _ := strings.Cut(scanner.Text(), "#")
		found := extractServerAddresses(line)
		switch addresses = append(addresses, found...); {
		case len(found) > 0 || !strings.ContainsFunc(line, func(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Digit) }):
		case len(addresses) == 0 && inventoryHeaderPattern.MatchString(line):
			err = nil
		case err == nil:
			err = fmt.Errorf("line %d: expected the HOST:PORT of a volume server, as in its setting \"address\", got %.80q", lineNumber, line)
		}
	}
	switch {
	case limited.N == 0 || errors.Is(scanner.Err(), bufio.ErrTooLong):
		return nil, fmt.Errorf("it exceeds %d bytes", maxInventoryBytes)
	case scanner.Err() != nil || err != nil:
		return nil, errors.Join(scanner.Err(), err)
	case len(addresses) == 0:
		return nil, errors.New("it is empty; expected the HOST:PORT of every volume server")
	}
	return addresses, nil
}

func extractServerAddresses(line string) (addresses []string) {
	isSeparator := func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Quotation_Mark) || strings.ContainsRune(",;|=", r)
	}
	for field := range strings.FieldsFuncSeq(line, isSeparator) {
		if match := serverAddressPattern.FindStringSubmatch(field); match != nil && !timeOfDayPattern.MatchString(match[1]) {
			addresses = append(addresses, match[1])
		}
	}
	return addresses
}
