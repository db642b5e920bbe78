// Package reclaim tests the reclaim deadline on real processes, by searching the data directories. See docs/reclaim.md.
package reclaim
