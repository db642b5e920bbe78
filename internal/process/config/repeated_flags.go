package config

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// CheckRepeatedFlags returns an error if the command line gives different values to a single-valued flag.
// Kong keeps the last one, so the command would succeed without having acted on the others.
func CheckRepeatedFlags(command *kong.Context) error {
	firstPaths := map[*kong.Flag]*kong.Path{}
	for _, path := range command.Path {
		if path.Flag == nil || path.Resolved || path.Flag.IsCumulative() {
			continue
		}
		first, isRepeated := firstPaths[path.Flag]
		if !isRepeated {
			firstPaths[path.Flag] = path
		} else if !reflect.DeepEqual(decodeValueAt(command, first), decodeValueAt(command, path)) {
			// The message omits the values, which may be tokens.
			return fmt.Errorf("--%s takes one value, but is repeated with different values; give it once", path.Flag.Name)
		}
	}
	return nil
}

// decodeValueAt returns the value of the flag of path in the arguments up to path, or nil if it has none.
func decodeValueAt(command *kong.Context, path *kong.Path) any {
	prefix, err := kong.Trace(command.Kong, command.Args[:len(command.Args)-len(path.Remainder())])
	if err != nil || !prefix.Value(path).IsValid() {
		return nil
	}
	return prefix.Value(path).Interface()
}
