package collection

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const secondsPerDay = 24 * 60 * 60

// secondsPerUnit has SeaweedFS's units, in which a number without a unit counts minutes.
var secondsPerUnit = map[string]uint64{
	"s": 1, "": 60, "m": 60, "h": 60 * 60, "d": secondsPerDay, "w": 7 * secondsPerDay, "M": 30 * secondsPerDay, "y": 365 * secondsPerDay,
}

var ttlPattern = regexp.MustCompile(`^([0-9]+)([smhdwMy]?)$`)

// ParseTTL returns the seconds of a count with one of SeaweedFS's units, such as 5d, or of a Go duration, such as 1h30m. Empty text is 0.
func ParseTTL(text string) (uint32, error) {
	if text = strings.TrimSpace(text); text == "" {
		return 0, nil
	}
	if match := ttlPattern.FindStringSubmatch(text); match != nil {
		if count, err := strconv.ParseUint(match[1], 10, 32); err == nil && count*secondsPerUnit[match[2]] <= math.MaxUint32 {
			return uint32(count * secondsPerUnit[match[2]]), nil
		}
	} else if duration, err := time.ParseDuration(text); err == nil {
		return ConvertToSeconds(duration)
	}
	return 0, fmt.Errorf("%.32q is not a duration of up to 136 years, such as 90s, 3m, 4h, 5d, 6w, 7M or 8y", text)
}

// ParseSeconds is ParseTTL for values that SeaweedFS does not define. It refuses a number without a unit as ambiguous, except for 0.
func ParseSeconds(text string) (uint32, error) {
	if count, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64); err == nil && count > 0 || strings.TrimSpace(text) == "" {
		return 0, fmt.Errorf("%.32q has no unit: expected a duration such as 90s, 3m, 4h or 5d", text)
	}
	return ParseTTL(text)
}

// ConvertToSeconds rounds duration up.
func ConvertToSeconds(duration time.Duration) (uint32, error) {
	if duration < 0 || duration > math.MaxUint32*time.Second {
		return 0, fmt.Errorf("duration %v is not between 0 and 136 years", duration)
	}
	return uint32((duration + time.Second - 1) / time.Second), nil
}

// FormatTTL returns seconds in the largest of days, hours and minutes that divides it.
func FormatTTL(seconds uint32) string {
	for _, unit := range []string{"d", "h", "m"} {
		if seconds > 0 && uint64(seconds)%secondsPerUnit[unit] == 0 {
			return strconv.FormatUint(uint64(seconds)/secondsPerUnit[unit], 10) + unit
		}
	}
	return strconv.FormatUint(uint64(seconds), 10) + "s"
}
