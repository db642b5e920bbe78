package names

import (
	"bytes"
	"encoding/binary"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// The first byte of a key. The package documentation has the formats.
const (
	bucketTable       = 'B'
	bucketConfigTable = 'C'
	bucketNameTable   = 'N'
	stateTable        = 'S'
	accessKeyTable    = 'a'
	claimTable        = 'c'
	fenceTable        = 'f'
	garbageTable      = 'g'
	ownedKeyTable     = 'k'
	leaseTable        = 'l'
	resultTable       = 'm'
	uploadNameTable   = 'n'
	objectTable       = 'o'
	partTable         = 'p'
	retryTable        = 'r'
	timerTable        = 't'
	uploadTable       = 'u'
)

// numberedKeySize is the size of a table byte and a number.
const numberedKeySize = 1 + 8

var (
	zeroByte        = []byte{0}
	escapedZeroByte = []byte{0, 0xff}
	nameTerminator  = []byte{0, 0}
)

func makeKey[S string | []byte](table byte, suffix S) []byte {
	return append(append(make([]byte, 0, 1+len(suffix)), table), suffix...)
}

func makeNumberedKey[S string | []byte](table byte, number uint64, suffix S) []byte {
	key := append(make([]byte, 0, numberedKeySize+len(suffix)), table)
	return append(binary.BigEndian.AppendUint64(key, number), suffix...)
}

// splitNumberedKey is the inverse of makeNumberedKey. key must satisfy isValidKey.
func splitNumberedKey(key []byte) (number uint64, suffix []byte) {
	return binary.BigEndian.Uint64(key[1:]), key[numberedKeySize:]
}

func makeStateKey() []byte                 { return []byte{stateTable} }
func makeBucketKey(id uint64) []byte       { return makeNumberedKey(bucketTable, id, "") }
func makeBucketConfigKey(id uint64) []byte { return makeNumberedKey(bucketConfigTable, id, "") }
func makeBucketNameKey(name string) []byte { return makeKey(bucketNameTable, name) }
func makeAccessKeyKey(id string) []byte    { return makeKey(accessKeyTable, id) }
func makeLeaseKey(id uint64) []byte        { return makeNumberedKey(leaseTable, id, "") }
func makeUploadKey(id []byte) []byte       { return makeKey(uploadTable, id) }

func makeObjectKey(bucketID uint64, name string) []byte {
	return makeNumberedKey(objectTable, bucketID, name)
}

func makeClaimKey(leaseID uint64, fileID []byte) []byte {
	return makeNumberedKey(claimTable, leaseID, fileID)
}

func makeGarbageKey(dueTimeMs int64, fileID []byte) []byte {
	return makeNumberedKey(garbageTable, uint64(dueTimeMs), fileID)
}

func makeTimerKey(collectTimeMs int64, uploadID []byte) []byte {
	return makeNumberedKey(timerTable, uint64(collectTimeMs), uploadID)
}

func makeResultKey(leaseID, batchNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(makeNumberedKey(resultTable, leaseID, ""), batchNumber)
}

func makePartKey(uploadID []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(makeKey(partTable, uploadID), number)
}

// makeUploadNamePrefix returns the common prefix of the keys of all names that start with namePrefix.
func makeUploadNamePrefix(bucketID uint64, namePrefix []byte) []byte {
	return makeNumberedKey(uploadNameTable, bucketID, bytes.ReplaceAll(namePrefix, zeroByte, escapedZeroByte))
}

func makeUploadNameKey(bucketID uint64, name string, uploadID []byte) []byte {
	return append(append(makeUploadNamePrefix(bucketID, []byte(name)), nameTerminator...), uploadID...)
}

// splitUploadNameKey is the inverse of makeUploadNameKey. key must satisfy isValidKey.
func splitUploadNameKey(key []byte) (name, uploadID []byte) {
	idOffset := len(key) - schema.UploadIDSize
	return bytes.ReplaceAll(key[numberedKeySize:idOffset-len(nameTerminator)], escapedZeroByte, zeroByte), key[idOffset:]
}

// isValidKey reports whether key belongs to a table, and has a size that the table permits.
func isValidKey(key []byte) bool {
	switch size := len(key); key[0] {
	case stateTable:
		return size == 1
	case bucketNameTable, accessKeyTable:
		return size > 1
	case bucketTable, bucketConfigTable, fenceTable, ownedKeyTable, leaseTable, retryTable:
		return size == numberedKeySize
	case claimTable, garbageTable:
		return size == numberedKeySize+schema.FileIDSize
	case resultTable:
		return size == numberedKeySize+8
	case uploadNameTable:
		return size > numberedKeySize+len(nameTerminator)+schema.UploadIDSize
	case objectTable:
		return size > numberedKeySize
	case partTable:
		return size == 1+schema.UploadIDSize+4
	case timerTable:
		return size == numberedKeySize+schema.UploadIDSize
	case uploadTable:
		return size == 1+schema.UploadIDSize
	}
	return false
}

// getPrefixEnd returns the lowest key above all keys with this prefix, which starts with a table byte.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// getSuccessor returns the lowest key above key.
func getSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}
