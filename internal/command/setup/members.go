package setup

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// memberList has the nodes of a log, by the config file at path.
type memberList struct {
	path    string
	members []string
}

// readMemberLists returns the lists in the existing config files of the nodes of a log. role is the name of the list's flag, of its key and of those files.
func (d Directory) readMemberLists(role string) (lists []memberList, err error) {
	paths, err := fs.Glob(os.DirFS(d.SetupDir), hostsDirectory+"/*/"+role+".toml")
	for _, path := range paths {
		var keys map[string]any
		text, _ := os.ReadFile(d.getPath(path))
		_ = toml.Unmarshal(text, &keys) // The node reports a file that it cannot parse, and the other files have the same list.
		if members, isList := keys[role].([]any); isList {
			list := memberList{path: d.getPath(path)}
			for _, member := range members {
				list.members = append(list.members, fmt.Sprint(member))
			}
			lists = append(lists, list)
		}
	}
	return lists, err
}

// checkMemberCount refuses a list of the nodes of a log whose length differs from that in their existing config files.
func (d Directory) checkMemberCount(role string, count int) error {
	lists, err := d.readMemberLists(role)
	for _, list := range lists {
		if count > 0 && len(list.members) != count {
			return fmt.Errorf("--%s lists %d nodes, but %s lists %d, and that number cannot change; list all %[4]d, or pass another --setup-dir for a new cluster",
				role, count, list.path, len(list.members))
		}
	}
	return err
}
