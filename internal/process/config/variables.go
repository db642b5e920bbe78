package config

import (
	"strings"

	"github.com/alecthomas/kong"
)

// NameVariables gives each flag without an env tag the environment variable PREFIX_FLAG_NAME.
// It must precede kong.DefaultEnvars, which would name that of --s3-listen PREFIX_S_3_LISTEN.
func NameVariables(prefix string) kong.Option {
	return kong.PostBuild(func(parser *kong.Kong) error {
		return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
			if flag, isFlag := node.(*kong.Flag); isFlag && flag.Name != "help" && len(flag.Envs) == 0 {
				flag.Envs = []string{prefix + "_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))}
				flag.Tag.Envs = flag.Envs
			}
			return next(nil)
		})
	})
}
