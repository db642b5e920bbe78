package fileid

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const cookieDigitCount = 8

// Needle is the id of a file that SeaweedFS assigned.
//
//	3,01637037d6_2
//	│ │ │        └ added to the key, decimal; optional
//	│ │ └ cookie, 32 bits
//	│ └ key, up to 64 bits
//	└ volume id, decimal
//
// A text can be both a Needle and an ID. It is the former if its volume id is reserved for imports.
type Needle struct {
	Volume uint32
	Key    uint64
	Cookie uint32
}

// ParseNeedle accepts every spelling that SeaweedFS does.
func ParseNeedle(text string) (Needle, error) {
	needle, delta, err := splitNeedle(text)
	needle.Key += delta
	return needle, err
}

func splitNeedle(text string) (base Needle, delta uint64, err error) {
	volumeText, rest, _ := strings.Cut(text, ",")
	digits, deltaText, _ := strings.Cut(rest, "_")
	keyLength := max(len(digits)-cookieDigitCount, 0)
	volume, volumeErr := strconv.ParseUint(volumeText, 10, 32)
	key, keyErr := strconv.ParseUint(digits[:keyLength], 16, 64)
	cookie, cookieErr := strconv.ParseUint(digits[keyLength:], 16, 32)
	delta, deltaErr := strconv.ParseUint("0"+deltaText, 10, 64)
	if volumeErr != nil || keyErr != nil || cookieErr != nil || deltaErr != nil || len(digits) > 2*binarySize {
		return Needle{}, 0, newSyntaxError(text, "expected <volume id>,<9 to 24 hex digits>")
	}
	return Needle{Volume: uint32(volume), Key: key, Cookie: uint32(cookie)}, delta, nil
}

// ParseAny is Parse, except that for a text which can only be a Needle it returns an ID with IsNeedle set.
func ParseAny(text string) (ID, error) {
	id, err := Parse(text)
	if err == nil {
		return id, nil
	}
	base, delta, needleErr := splitNeedle(text)
	if needleErr != nil {
		return ID{}, err
	}
	// A delta that fits is kept, for NewNeedleError.
	base.Key += delta &^ math.MaxUint8
	id = base.toID()
	id.BatchIndex = uint8(delta)
	return id, nil
}

// Needle returns what SeaweedFS would parse from the text of id.
func (id ID) Needle() Needle {
	key := uint64(id.BaseKey)<<40 | uint64(id.BatchCount)<<32 | id.MAC>>32
	return Needle{Volume: id.Volume, Key: key + uint64(id.BatchIndex), Cookie: uint32(id.MAC)}
}

// NewNeedleError returns the error for an id with IsNeedle whose volume is not reserved for imports.
func (id ID) NewNeedleError() error {
	_, err := Parse(id.String())
	return fmt.Errorf("volume %d is not an imported one: %w", id.Volume, cmp.Or(err, newSyntaxError(id.String(), "it is not spelled as it was assigned")))
}

func (n Needle) toID() ID {
	return ID{Volume: n.Volume, BaseKey: uint32(n.Key >> 40), BatchCount: uint8(n.Key >> 32), MAC: n.Key<<32 | uint64(n.Cookie), IsNeedle: true}
}

// Append appends the text that SeaweedFS prints.
func (n Needle) Append(buffer []byte) []byte { return n.toID().Append(buffer) }

func (n Needle) String() string { return n.toID().String() }
