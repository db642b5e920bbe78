package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// CheckEmptyValues returns an error if the command line gives an empty value to a flag that has no environment variable,
// unless exemptNames has that flag. Such a flag selects what one command acts on. With an unset shell variable it
// would equal an omitted flag, which can mean the public collection, or all files.
func CheckEmptyValues(command *kong.Context, exemptNames ...string) error {
	for _, path := range command.Path {
		flag := path.Flag
		if flag == nil || path.Resolved || flag.Tag.Get("env") != "-" || slices.Contains(exemptNames, flag.Name) {
			continue
		}
		if isEmptyValue(command.Value(path)) {
			return fmt.Errorf("--%s is empty or has an empty name; give it a value, or omit it", flag.Name)
		}
	}
	return nil
}

// isEmptyValue is true for a blank string, and for a list that has one, or no element. Other types refuse an empty text in their parsers.
func isEmptyValue(value reflect.Value) bool {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.String:
		return strings.TrimSpace(value.String()) == ""
	case reflect.Slice:
		for _, element := range value.Seq2() {
			if isEmptyValue(element) {
				return true
			}
		}
		return value.Len() == 0
	}
	return false
}
