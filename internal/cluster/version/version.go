// Package version identifies the running binary.
package version

import "runtime/debug"

// Release is the latest entry of CHANGELOG.md. The packaging reads it from this line.
const Release = "0.4.1"

// commit is set by the Makefile.
var commit string

// Get returns the release and, for a build from a git checkout, the commit.
func Get() string {
	revision := commit
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				revision = setting.Value
			}
		}
	}
	if revision == "" {
		return Release
	}
	return Release + "+" + revision[:min(len(revision), 10)]
}
