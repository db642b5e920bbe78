package simulation

import (
	"regexp"
	"slices"
)

var _ = register(&remedies, remedy{
	name: "delete files without an acknowledged upload", pattern: regexp.MustCompile(`read of (\S+) .*smalti rm`), priority: 15,
	apply: func(s *simulation, matches [][]string) error {
		named := filterElements(s.files, func(f *file) bool {
			return (f.savedContent == nil || f.mayBeDeleted) && slices.ContainsFunc(matches, func(match []string) bool { return match[1] == f.id })
		})
		if len(named) == 0 {
			return errNotApplicable
		}
		return s.deleteFiles(named)
	},
})
