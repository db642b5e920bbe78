//go:build !unix

package descriptors

import "math"

func getLimit() int { return math.MaxInt32 }
