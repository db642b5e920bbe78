//go:build !linux

package cluster

import "testing"

// RunInNamespaces is m.Run: only Linux has namespaces, and the tests that need them.
func RunInNamespaces(m *testing.M) int { return m.Run() }
