package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Operation is a kind of request.
type Operation uint8

// The operations. An Upload includes its assign.
const (
	Assign Operation = iota
	Upload
	Read
	ReadRange
	Lookup
	Delete
	operationCount
)

var operationNames = [operationCount]string{"assign", "upload", "read", "range", "lookup", "delete"}

func (o Operation) String() string { return operationNames[o] }

// distribution is a weighted choice.
type distribution[T any] struct {
	values []T
	// bounds holds the cumulative weights.
	bounds []float64
}

// parse reads a list such as "a=3,b", in which an omitted weight is 1.
func (d *distribution[T]) parse(text []byte, parseValue func(string) (T, error)) error {
	*d = distribution[T]{}
	total := 0.0
	for item := range strings.SplitSeq(string(text), ",") {
		valueText, weightText, hasWeight := strings.Cut(item, "=")
		value, err := parseValue(strings.TrimSpace(valueText))
		if err != nil {
			return err
		}
		weight := 1.0
		if hasWeight {
			weight, err = strconv.ParseFloat(strings.TrimSpace(weightText), 64)
			if err != nil || !(weight >= 0) || math.IsInf(weight, 0) {
				return fmt.Errorf("the weight in %q is not a non-negative number", item)
			}
		}
		if weight > 0 {
			total += weight
			d.values, d.bounds = append(d.values, value), append(d.bounds, total)
		}
	}
	if total == 0 {
		return fmt.Errorf("every weight in %q is 0", text)
	}
	return nil
}

func (d *distribution[T]) draw(random *rand.Rand) T {
	index, _ := slices.BinarySearch(d.bounds, random.Float64()*d.bounds[len(d.bounds)-1])
	return d.values[index]
}

// Mix is a distribution of operations.
type Mix struct{ distribution[Operation] }

// UnmarshalText parses a list such as "upload=20,read=20,delete=1".
func (m *Mix) UnmarshalText(text []byte) error {
	return m.parse(text, func(name string) (Operation, error) {
		index := slices.Index(operationNames[:], strings.ToLower(name))
		if index < 0 {
			return 0, fmt.Errorf("unknown operation %q: expected one of %s", name, strings.Join(operationNames[:], ", "))
		}
		return Operation(index), nil
	})
}

func (m *Mix) needsFiles() bool { return slices.Max(m.values) >= Read }

// Size is a number of bytes.
type Size int64

// UnmarshalText parses a size such as "4KiB".
func (s *Size) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || size >= math.MaxInt64/2 {
		return fmt.Errorf("size %q: expected bytes with an optional unit, such as 4KiB", text)
	}
	*s = Size(size)
	return nil
}

type sizeRange struct{ low, high Size }

// Sizes is a distribution of file sizes.
type Sizes struct{ distribution[sizeRange] }

// UnmarshalText parses a list such as "1KiB-16KiB=99,1MiB=1".
func (s *Sizes) UnmarshalText(text []byte) error {
	return s.parse(text, func(item string) (sizes sizeRange, err error) {
		low, high, isRange := strings.Cut(item, "-")
		if !isRange {
			high = low
		}
		if err = sizes.low.UnmarshalText([]byte(low)); err == nil {
			err = sizes.high.UnmarshalText([]byte(high))
		}
		if err == nil && sizes.low > sizes.high {
			err = fmt.Errorf("size range %q ends below its start", item)
		}
		return sizes, err
	})
}

func (s *Sizes) drawSize(random *rand.Rand) int64 {
	sizes := s.draw(random)
	low, high := float64(sizes.low+1), float64(sizes.high+1)
	return int64(math.Round(low*math.Pow(high/low, random.Float64()))) - 1
}

// drawZipf returns an index below count, by inverting the continuous power law.
// Unlike rand.Zipf, it allows a count that grows and an exponent of at most 1.
func drawZipf(random *rand.Rand, exponent float64, count int) int {
	uniform, limit := random.Float64(), float64(count+1)
	rank := math.Pow(limit, uniform)
	if exponent != 1 {
		rank = math.Pow((math.Pow(limit, 1-exponent)-1)*uniform+1, 1/(1-exponent))
	}
	return min(max(int(rank)-1, 0), count-1)
}
