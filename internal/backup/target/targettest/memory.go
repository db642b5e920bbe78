// Package targettest has a backup target for tests.
package targettest

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Memory implements target.Target.
type Memory struct {
	// CheckOperation, unless nil, precedes each operation, and may fail it.
	CheckOperation func(operation, name string) error

	mutex   sync.Mutex
	objects map[string][]byte
}

// NewMemory returns a target that starts with a copy of objects.
func NewMemory(objects map[string][]byte) *Memory {
	return &Memory{objects: maps.Collect(maps.All(objects))}
}

// CopyObjects returns all objects. The caller must not modify their contents.
func (m *Memory) CopyObjects() map[string][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.objects)
}

func (m *Memory) runOperation(ctx context.Context, operation, name string, run func() error) (err error) {
	if err = ctx.Err(); err == nil && m.CheckOperation != nil {
		err = m.CheckOperation(operation, name)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = run()
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", operation, name, err)
	}
	return nil
}

// Put implements target.Target.
func (m *Memory) Put(ctx context.Context, name string, content []byte) error {
	return m.runOperation(ctx, "put", name, func() error {
		m.objects[name] = slices.Clone(content)
		return nil
	})
}

// Create implements target.Target.
func (m *Memory) Create(ctx context.Context, name string, content []byte) error {
	return m.runOperation(ctx, "create", name, func() error {
		if _, exists := m.objects[name]; exists {
			return fs.ErrExist
		}
		m.objects[name] = slices.Clone(content)
		return nil
	})
}

// Get implements target.Target.
func (m *Memory) Get(ctx context.Context, name string) (content []byte, err error) {
	err = m.runOperation(ctx, "get", name, func() error {
		stored, exists := m.objects[name]
		if content = slices.Clone(stored); !exists {
			return fs.ErrNotExist
		}
		return nil
	})
	return content, err
}

// Delete implements target.Target.
func (m *Memory) Delete(ctx context.Context, name string) error {
	return m.runOperation(ctx, "delete", name, func() error {
		delete(m.objects, name)
		return nil
	})
}

// List implements target.Target.
func (m *Memory) List(ctx context.Context, directory string, visit func(name string) error) error {
	return m.ListSizes(ctx, directory, func(name string, _ int64) error { return visit(name) })
}

// ListSizes implements target.Target.
func (m *Memory) ListSizes(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	sizes := map[string]int64{}
	err := m.runOperation(ctx, "list", directory, func() error {
		for name, content := range m.objects {
			if strings.HasPrefix(name, directory) {
				sizes[name] = int64(len(content))
			}
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if err == nil {
			err = visit(name, sizes[name])
		}
	}
	return err
}
