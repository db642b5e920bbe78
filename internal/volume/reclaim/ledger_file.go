package reclaim

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const ledgerFileName = "reclaim.json"

type ledgerFile struct {
	Record   json.RawMessage `json:"record"`
	Checksum uint32          `json:"checksum"`
}

// readLedger returns an empty ledger, which claims nothing, if the file is absent and with any error.
func readLedger(system vfs.FS, directory string) (*ledger, error) {
	encoded, err := vfs.ReadFile(system, filepath.Join(directory, ledgerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return new(ledger), nil
	} else if err != nil {
		return new(ledger), err
	}
	var file ledgerFile
	var decoded ledger
	if json.Unmarshal(encoded, &file) != nil || file.Checksum != crc32.ChecksumIEEE(file.Record) || json.Unmarshal(file.Record, &decoded) != nil {
		return new(ledger), errors.New(ledgerFileName + " is corrupt")
	}
	return &decoded, nil
}

func writeLedger(system vfs.FS, directory string, current *ledger) error {
	record, _ := json.Marshal(current) // Integers and strings always encode.
	encoded, _ := json.Marshal(ledgerFile{record, crc32.ChecksumIEEE(record)})
	return vfs.WriteFileAtomic(system, filepath.Join(directory, ledgerFileName), encoded)
}
