// Package format reads the volume files of SeaweedFS, also while a server writes them. It changes nothing.
//
// A [Replica] is one server's copy of a volume. Its index has an [Entry] for each key, which points to a [Needle] in
// its .dat file. A [Run] reads neighboring needles at once. Each byte format is drawn beside its parser; integers are
// big-endian.
package format

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// Location is where the files of one replica are. All shards of an erasure-coded volume count as one replica.
type Location struct {
	VolumeID   uint32
	Collection string
	// BasePath lacks the extension: /data/photos_17.
	BasePath string
	// IndexPath is beside the other files, unless the server runs with -dir.idx.
	IndexPath string
	// extensions are those of the files that exist at BasePath. ".ec" stands for all files of erasure coding.
	extensions []string
	// encodedPaths has those files, and the .vif files. After FindReplicas, they are of all directories, and only an erasure-coded volume has any.
	encodedPaths []string
}

var fileNamePattern = regexp.MustCompile(`^((?:(.*)_)?([0-9]+))(\.dat|\.idx|\.vif|\.note|\.ec(?:x|j|[0-9]{2}))$`)

// FindReplicas lists the replicas in the directories and below them. It follows a link only if that is an
// argument or a volume's file, and reads a directory once however often it is named.
func FindReplicas(directories []string) ([]Location, error) {
	var locations []Location
	visited := map[string]bool{}
	for _, directory := range directories {
		root, err := resolveDirectory(directory)
		if err != nil {
			return nil, err
		}
		err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil || !entry.IsDir():
				return err
			case visited[path] || entry.Name() == "lost+found":
				return fs.SkipDir
			}
			visited[path] = true
			found, err := listDirectory(path)
			locations = append(locations, found...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return joinEncodedFiles(joinIndexDirectories(locations)), nil
}

func resolveDirectory(directory string) (string, error) {
	status, err := os.Stat(directory)
	if err != nil {
		return "", err
	}
	if !status.IsDir() {
		return "", fmt.Errorf("%s is not a directory: expected the -dir of a SeaweedFS volume server", directory)
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

func listDirectory(directory string) ([]Location, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var locations []Location
	for _, entry := range entries { // They are sorted, so the files of a replica are adjacent.
		match := fileNamePattern.FindStringSubmatch(entry.Name())
		if match == nil || entry.IsDir() {
			continue
		}
		volumeID, err := strconv.ParseUint(match[3], 10, 32)
		if err != nil {
			continue // SeaweedFS has no such volume.
		}
		basePath, extension := filepath.Join(directory, match[1]), match[4]
		if len(locations) == 0 || locations[len(locations)-1].BasePath != basePath {
			locations = append(locations, Location{VolumeID: uint32(volumeID), Collection: match[2], BasePath: basePath, IndexPath: basePath + ".idx"})
		}
		if extension[1] == 'e' {
			extension = ".ec"
		}
		last := &locations[len(locations)-1]
		if !last.has(extension) {
			last.extensions = append(last.extensions, extension)
		}
		if extension == ".ec" || extension == ".vif" {
			last.encodedPaths = append(last.encodedPaths, filepath.Join(directory, entry.Name()))
		}
	}
	return locations, nil
}

// joinIndexDirectories gives a .dat file without an index the lone .idx file of its name, if there is one of each.
func joinIndexDirectories(locations []Location) []Location {
	loneIndexes, unindexed := map[string][]int{}, map[string][]int{}
	for position, location := range locations {
		name := filepath.Base(location.BasePath)
		if slices.Equal(location.extensions, []string{".idx"}) {
			loneIndexes[name] = append(loneIndexes[name], position)
		} else if location.has(".dat") && !location.has(".idx") {
			unindexed[name] = append(unindexed[name], position)
		}
	}
	for name, positions := range loneIndexes {
		if len(positions) == 1 && len(unindexed[name]) == 1 {
			index := &locations[positions[0]]
			locations[unindexed[name][0]].IndexPath, index.extensions = index.IndexPath, nil
		}
	}
	return slices.DeleteFunc(locations, func(location Location) bool { return location.extensions == nil })
}

func (l Location) has(extension string) bool { return slices.Contains(l.extensions, extension) }
