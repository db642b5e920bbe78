// Package erasure tests erasure coding on real processes. See docs/erasure-coding.md.
package erasure
