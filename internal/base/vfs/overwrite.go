package vfs

import "bytes"

// OverwriteJSON durably replaces the JSON text in an existing file, within its allocated blocks. A text of
// over one sector may be torn by a power loss.
func OverwriteJSON(system FS, path string, encoded []byte) error {
	file, err := system.OpenFile(path, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	padded := bytes.Repeat([]byte{' '}, max(int(size), len(encoded)))
	// If the file cannot grow, it keeps its previous text.
	if _, err := file.WriteAt(padded[size:], size); err != nil {
		return err
	}
	copy(padded, encoded)
	if _, err := file.WriteAt(padded, 0); err != nil {
		return err
	}
	return file.Sync()
}
