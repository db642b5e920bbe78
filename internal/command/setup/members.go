package setup

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// checkMemberCount refuses a list of the nodes of a log whose length differs from that in their existing config files.
// role is the name of the list's flag, of its key and of those files.
func (d Directory) checkMemberCount(role string, count int) error {
	paths, err := fs.Glob(os.DirFS(d.SetupDir), hostsDirectory+"/*/"+role+".toml")
	for _, path := range paths {
		var keys map[string]any
		text, _ := os.ReadFile(d.getPath(path))
		_ = toml.Unmarshal(text, &keys) // The node reports a file that it cannot parse, and the other files have the same list.
		if members, isList := keys[role].([]any); isList && count > 0 && len(members) != count {
			return fmt.Errorf("--%s lists %d nodes, but %s lists %d, and that number cannot change; list all %[4]d, or pass another --setup-dir for a new cluster",
				role, count, d.getPath(path), len(members))
		}
	}
	return err
}
