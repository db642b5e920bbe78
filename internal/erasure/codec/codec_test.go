package codec

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// multiply is the product in GF(256) with the polynomial x^8 + x^4 + x^3 + x^2 + 1.
func multiply(left, right byte) (product byte) {
	for ; right != 0; right >>= 1 {
		product ^= left * (right & 1)
		left = left<<1 ^ 0x1D*(left>>7)
	}
	return product
}

func newEncodedShards(t testing.TB, code Code, length int) (*Codec, [][]byte) {
	codec, err := Get(code)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.NewChaCha8([32]byte{})
	shards := make([][]byte, code.ShardCount())
	for index := range shards {
		shards[index] = make([]byte, length)
		_, _ = random.Read(shards[index])
	}
	if err := codec.Encode(shards); err != nil {
		t.Fatal(err)
	}
	return codec, shards
}

// Stored shards would not decode if an upgrade of the library changed its matrix.
func TestMatrixIsTheDocumentedOne(t *testing.T) {
	for _, code := range codes {
		codec, shards := newEncodedShards(t, code, 4096)
		for column := range code.DataCount {
			clear(shards[column])
			shards[column][column] = 1
		}
		if err := codec.Encode(shards); err != nil {
			t.Fatal(err)
		}
		for row := code.DataCount; row < code.ShardCount(); row++ {
			for column := range code.DataCount {
				if multiply(shards[row][column], byte(row^column)) != 1 {
					t.Errorf("%s: coefficient (%d, %d) is %d, expected the inverse of %d", code, row, column, shards[row][column], row^column)
				}
			}
		}
	}
}

func TestEverySetOfMissingShards(t *testing.T) {
	for _, code := range codes {
		codec, expected := newEncodedShards(t, code, 100)
		for missing := uint(1); missing < 1<<code.ShardCount(); missing++ {
			shards := slices.Clone(expected)
			for index := range shards {
				if missing&(1<<index) != 0 {
					shards[index] = nil
				}
			}
			// The last missing shard is often parity that depends on missing data, which is not required.
			requiredIndex := bits.Len(missing) - 1
			isRequired := make([]bool, len(shards))
			isRequired[requiredIndex] = true
			err := codec.Reconstruct(shards, isRequired)
			if isDecodable := bits.OnesCount(missing) <= code.ParityCount; isDecodable != (err == nil) {
				t.Fatalf("%s without shards %b: error %v", code, missing, err)
			}
			if err == nil && !bytes.Equal(shards[requiredIndex], expected[requiredIndex]) {
				t.Fatalf("%s without shards %b: shard %d is wrong", code, missing, requiredIndex)
			}
		}
	}
}

func TestInvalidCodesAreRefused(t *testing.T) {
	for _, code := range []Code{{0, 2}, {4, 0}, {-1, 3}, {30, 3}} {
		if _, err := Get(code); err == nil {
			t.Errorf("Get(%s) succeeded", code)
		}
	}
}

func TestChoose(t *testing.T) {
	for _, test := range []struct {
		hostCounts []int
		expected   Code
	}{
		{slices.Repeat([]int{20}, 30), Code{10, 4}},
		{slices.Repeat([]int{3}, 6), Code{10, 4}},
		{slices.Repeat([]int{3}, 5), Code{10, 4}},
		{[]int{200, 200, 200}, Code{9, 6}},
		{[]int{6, 6, 6}, Code{9, 6}},
		{[]int{20, 20, 20, 20}, Code{9, 6}},
		{[]int{6, 6, 5}, Code{5, 4}},
		{[]int{4, 4, 4}, Code{5, 4}},
		{[]int{100, 100, 3}, Code{}},
		{[]int{100, 100}, Code{}},
		{[]int{15}, Code{10, 4}},
		{[]int{14}, Code{6, 3}},
		{[]int{10}, Code{6, 3}},
		{[]int{7}, Code{4, 2}},
		{[]int{6}, Code{}},
		{nil, Code{}},
	} {
		if code, isFound := Choose(test.hostCounts); code != test.expected || isFound != (test.expected != Code{}) {
			t.Errorf("Choose(%v) = %s, %t; expected %s", test.hostCounts, code, isFound, test.expected)
		}
	}
}
