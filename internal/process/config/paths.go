package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// RegisterPathTypes is a kong option that defines two values of the tag "type". Kong's own mappers
// replace bytes that are not UTF-8 with U+FFFD, which names another file.
//
//   - "rawpath" keeps every byte. A flag with a list of them needs sep:"none".
//   - "path" refuses such bytes, since settings also appear in TOML, JSON and protobuf strings.
func RegisterPathTypes(parser *kong.Kong) error {
	registry := kong.NewRegistry().RegisterDefaults()
	expandPath := registry.ForNamedType("path", reflect.TypeFor[string]())
	decodePath := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text := ctx.Scan.Peek().String(); !utf8.ValidString(text) {
			return fmt.Errorf("path %q is not UTF-8; releases before 0.3.0 used %q instead", text, string([]rune(text)))
		}
		if ctx.Value.Tag.Get("env") == "-" && strings.TrimSpace(ctx.Scan.Peek().String()) == "" {
			return errors.New("the path is empty; give it a value, or omit the flag") // Its expansion would hide it from CheckEmptyValues.
		}
		return expandPath.Decode(ctx, target)
	})
	decodeRawPath := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if target.Kind() == reflect.Slice {
			return registry.ForType(target.Type()).Decode(ctx, target)
		}
		token, err := ctx.Scan.PopValue("path")
		if err == nil {
			target.SetString(token.String())
		}
		return err
	})
	registry.RegisterName("rawpath", decodeRawPath)
	return errors.Join(kong.NamedMapper("path", decodePath).Apply(parser), kong.NamedMapper("rawpath", decodeRawPath).Apply(parser))
}
