// Package config provides the flag types that the commands share, and reads flags from a TOML file.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
)

const byteOrderMark = "\uFEFF"

// File is a flag that names a TOML file whose keys are the command's other flags.
// The command line overrides the environment, which overrides the file.
// A relative path in the file is relative to the file's directory.
type File string

// BeforeResolve is the kong hook that loads the file.
func (File) BeforeResolve(ctx *kong.Context, trace *kong.Path) error {
	path := string(ctx.FlagValue(trace.Flag).(File))
	// When the path is in the environment, kong also calls the hooks of the commands that were not selected.
	if path == "" || !slices.Contains(ctx.Flags(), trace.Flag) {
		return nil
	}
	flags := slices.DeleteFunc(ctx.Flags(), func(flag *kong.Flag) bool { return flag == trace.Flag || flag.Name == "help" })
	values, err := readValues(path, flags)
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[flag], nil
	}))
	return nil
}

// readValues returns the file's values in the form that they would have on the command line.
func readValues(path string, flags []*kong.Flag) (map[*kong.Flag]any, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(text, []byte(byteOrderMark)), &document); err != nil {
		if syntaxErr, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := syntaxErr.Position()
			return nil, fmt.Errorf("line %d, column %d: %w", line, column, err)
		}
		return nil, err
	}
	values := make(map[*kong.Flag]any)
	for _, key := range slices.Sorted(maps.Keys(document)) {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown key %q: the keys are the flags that --help lists", key)
		}
		flag := flags[index]
		if _, isRepeated := values[flag]; isRepeated {
			return nil, fmt.Errorf("key %q is set twice", name)
		}
		if values[flag], err = convertValue(splitList(document[key], flag), flag, filepath.Dir(path)); err != nil {
			return nil, fmt.Errorf("key %q: %w", key, err)
		}
	}
	return values, nil
}

// splitList gives a list that is written as on the command line, "a,b", the form ["a", "b"].
func splitList(value any, flag *kong.Flag) any {
	text, isText := value.(string)
	if !isText || !flag.IsSlice() {
		return value
	}
	var elements []any
	for _, element := range kong.SplitEscaped(text, ',') {
		elements = append(elements, element)
	}
	return elements
}

func convertValue(value any, flag *kong.Flag, directory string) (string, error) {
	switch value := value.(type) {
	case map[string]any:
		return "", errors.New("expected a value, got a table")
	case []any:
		if !flag.IsSlice() {
			return "", errors.New("expected one value, got a list")
		}
		elements := make([]string, len(value))
		for i, element := range value {
			var err error
			if elements[i], err = convertValue(element, flag, directory); err != nil {
				return "", err
			}
		}
		return kong.JoinEscaped(elements, ','), nil
	default:
		text := strings.TrimSpace(fmt.Sprint(value))
		if flag.Tag.Type == "path" && text != "" && !filepath.IsAbs(text) && !strings.HasPrefix(text, "~") {
			return filepath.Join(directory, text), nil
		}
		return text, nil
	}
}
