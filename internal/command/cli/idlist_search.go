package cli

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// This file serves the lists that protect files. In those, a false match only keeps a file, and a missed id deletes one.

const (
	macDigitCount = 16
	// A needle's signature is the last digit of its key and its cookie, which every spelling has.
	needleDigitCount    = 9
	needleSignatureMask = 1<<(4*needleDigitCount) - 1
	maxVolumeDigitCount = 10
	decimalDigits       = "0123456789"
)

var (
	// separatorPattern matches a comma or a slash in the escapes of URLs, string literals, HTML and mail, also if they are repeated.
	separatorPattern = regexp.MustCompile(`(?i)(?:\\|%(?:25)*5C)*(?:[,/]|%(?:25)*2[CF])|\\+(?:(?:u00|x)2[CF]|05[47])|&(?:amp;)*(?:#x0*2[CF]|#0*4[47]|comma|sol);|=2[CF]`)
	hexRunPattern    = regexp.MustCompile(`([[:xdigit:]]{9,})(?:_(\d+))?`)
	// batchIDPattern matches a volume id, any separator without hex digits, the digits of a native id, and what may be a batch index.
	batchIDPattern   = regexp.MustCompile(`(\d{1,10})[^[:xdigit:]]+([[:xdigit:]]{17,24})(_\d{1,3})?`)
	keyPrefixPattern = regexp.MustCompile(`^` + hexRunPattern.String())
)

// signatureIndex finds files in a text by the random digits of their ids, whatever surrounds those.
type signatureIndex struct {
	// signatures is sorted, and isFound is parallel to it.
	signatures []uint64
	isFound    []bool
	hasNeedles bool
}

func getNeedleSignature(key uint64, cookie uint32) uint64 {
	return (key<<32 | uint64(cookie)) & needleSignatureMask
}

func (x *signatureIndex) addID(id fileid.ID, settings *protocol.ImportSettings) {
	signature := id.MAC
	if settings.IsReserved(id.Volume) {
		signature, x.hasNeedles = getNeedleSignature(id.Needle().Key, id.Needle().Cookie), true
	}
	x.signatures = append(x.signatures, signature)
}

// sortSignatures follows the last addID, and precedes the other methods.
func (x *signatureIndex) sortSignatures() {
	slices.Sort(x.signatures)
	x.isFound = make([]bool, len(x.signatures))
}

func (x *signatureIndex) markSignature(signature uint64) {
	if index, exists := slices.BinarySearch(x.signatures, signature); exists {
		x.isFound[index] = true
	}
}

func (x *signatureIndex) isMarked(signature uint64) bool {
	index, exists := slices.BinarySearch(x.signatures, signature)
	return exists && x.isFound[index]
}

// scanText marks the signatures that occur at any offset of text.
func (x *signatureIndex) scanText(text string) {
	for _, match := range hexRunPattern.FindAllStringSubmatch(text, -1) {
		digits, deltaText := match[1], match[2]
		var window uint64
		for index := range len(digits) {
			digit, _ := strconv.ParseUint(digits[index:index+1], 16, 8)
			if window = window<<4 | digit; index+1 >= macDigitCount {
				x.markSignature(window)
			}
			if x.hasNeedles && index+1 >= needleDigitCount {
				x.markSignature(window & needleSignatureMask)
			}
		}
		for ; x.hasNeedles && deltaText != ""; deltaText = deltaText[:len(deltaText)-1] { // A number may be joined to the delta.
			if delta, err := strconv.ParseUint(deltaText, 10, 64); err == nil {
				x.markSignature(getNeedleSignature(window>>32+delta, uint32(window)))
			}
		}
	}
}

// findPossibleIDs is findIDs for a text in which a separator may have several levels of escapes,
// and a number or another id may be joined to an id. It returns every reading, so most results name no file.
func findPossibleIDs(text string) iter.Seq[fileid.ID] {
	return func(yield func(fileid.ID) bool) {
		fields := separatorPattern.Split(text, -1)
		for index := 1; index < len(fields); index++ {
			previous, key := fields[index-1], keyPrefixPattern.FindString(fields[index])
			volume := previous[max(len(strings.TrimRight(previous, decimalDigits)), len(previous)-maxVolumeDigitCount):]
			minKeyLength := len(key)
			if key == fields[index] && index+1 < len(fields) && keyPrefixPattern.MatchString(fields[index+1]) {
				minKeyLength = max(len(strings.TrimRight(key, decimalDigits)), len(key)-maxVolumeDigitCount)
			}
			for ; key != "" && len(key) >= minKeyLength; key = key[:len(key)-1] {
				for start := range len(volume) {
					if id, err := fileid.ParseAny(volume[start:] + "," + key); err == nil && !yield(id) {
						return
					}
				}
			}
		}
	}
}

// findPossibleBatchIDs returns every reading of the ids in text that have the shared signature of a batch.
// Digits after an id may or may not be its batch index, as in ID_800x600.jpg.
func findPossibleBatchIDs(text string) (ids []fileid.ID) {
	if !strings.ContainsAny(text, decimalDigits) {
		return nil
	}
	for _, match := range batchIDPattern.FindAllStringSubmatch(separatorPattern.ReplaceAllString(text, ","), -1) {
		volume, digits, suffix := match[1], match[2], match[3]
		for start := range len(volume) {
			for length := range len(suffix) + 1 {
				if id, err := fileid.Parse(volume[start:] + "," + digits + suffix[:length]); err == nil && id.BatchCount > 1 {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}
