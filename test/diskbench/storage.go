//go:build linux

package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// Layout are the flags that describe the disks.
type Layout struct {
	Disks      int    `default:"48" help:"Directories that each stand for the disk of a server."`
	Replicas   int    `default:"1" help:"Replicas in use on each disk."`
	Size       int    `default:"4096" help:"Bytes per file."`
	MaxSize    int    `help:"Draw sizes log-uniformly between --size and this."`
	NoJournal  bool   `help:"Sync every batch in its own replica."`
	Direct     bool   `help:"Write large files with direct I/O."`
	JournalDir string `type:"existingdir" help:"Directory for external journals."`
	Workers    int    `default:"1024" help:"Concurrent operations of a closed loop."`
}

// store is a set of open disks. File i has key i/n in replica i%n of its n replicas.
type store struct {
	disks    []*storage.Disk
	replicas []*storage.ReplicaStore
	// content has the content of every file, each at its own offset.
	content          []byte
	minSize, maxSize int
	fileCount        atomic.Int64
}

const contentOffsetCount = 1 << 20

func (l *Layout) openStore(directory string) (*store, error) {
	s := &store{minSize: l.Size, maxSize: max(l.Size, l.MaxSize)}
	s.content = make([]byte, s.maxSize+contentOffsetCount)
	options := storage.Options{DisableJournal: l.NoJournal, DirectLargeFiles: l.Direct}
	if l.JournalDir != "" {
		options.ExternalJournal = &storage.ExternalJournal{Directory: l.JournalDir, IsPermitted: func() bool { return true }}
	}
	rand.Read(s.content)
	for i := range l.Disks {
		options.Directory = filepath.Join(directory, strconv.Itoa(i))
		disk, err := storage.OpenDisk(options)
		if err != nil {
			return nil, err
		}
		s.disks = append(s.disks, disk)
		for volume := range uint32(l.Replicas) {
			replica, err := disk.CreateReplica(storage.ReplicaID{Volume: volume})
			if err != nil {
				return nil, err
			}
			s.replicas = append(s.replicas, replica)
		}
	}
	mathrand.Shuffle(len(s.replicas), func(i, j int) { s.replicas[i], s.replicas[j] = s.replicas[j], s.replicas[i] })
	return s, nil
}

func (s *store) close() error {
	var group errgroup.Group
	for _, disk := range s.disks {
		group.Go(disk.Close)
	}
	return group.Wait()
}

func (s *store) locateFile(index int64) (replica *storage.ReplicaStore, key uint32, content []byte) {
	count := int64(len(s.replicas))
	_, quantile := math.Modf(float64(index) * math.Phi)
	size := int(float64(s.minSize) * math.Pow(float64(s.maxSize)/float64(max(s.minSize, 1)), quantile))
	return s.replicas[index%count], uint32(index / count), s.content[index*61%contentOffsetCount:][:size]
}

func (s *store) storeNextFile(int) (int, error) {
	replica, key, content := s.locateFile(s.fileCount.Add(1) - 1)
	if len(content) <= storage.MaxAppendSize {
		_, err := replica.Append(storage.Upload{Key: key, Digest: storage.Digest{1}}, content)
		return len(content), err
	}
	writer := replica.NewWriter()
	defer writer.Close()
	if _, err := writer.Write(content); err != nil {
		return 0, err
	}
	_, err := writer.Commit(storage.Upload{Key: key, Digest: storage.Digest{1}})
	return len(content), err
}

func (s *store) verifyRandomFile(int) (int, error) {
	index := mathrand.Int64N(s.fileCount.Load())
	replica, key, expected := s.locateFile(index)
	reader, err := replica.Open(key)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	for offset := 0; offset < len(expected); {
		reader.Prefetch(int64(offset), int64(len(expected)))
		content, err := reader.Next(int64(offset), int64(len(expected)))
		if err != nil || len(content) == 0 || !bytes.HasPrefix(expected[offset:], content) {
			return 0, errors.Join(fmt.Errorf("file %d differs after offset %d", index, offset), err)
		}
		offset += len(content)
	}
	return len(expected), nil
}

type appendCommand struct {
	Layout
	Warmup time.Duration `default:"1500ms" help:"Load before an open loop is measured."`
	Rate   int           `help:"Files per second in an open loop; the default is a closed loop."`
}

func (c *appendCommand) Run(common *Common) error {
	s, err := c.openStore(common.Directory)
	if err != nil {
		return err
	}
	var m *measurement
	if c.Rate == 0 {
		m = common.runClosedLoop(common.Duration, c.Workers, s.storeNextFile)
	} else {
		c.runOpenLoop(common, s, c.Warmup)
		m = c.runOpenLoop(common, s, common.Duration)
	}
	err = m.report(fmt.Sprintf("%dx%d %dK", c.Disks, c.Replicas, c.Size>>10))
	for range min(100, 1+(64<<20)/max(c.Size, 1)) {
		if err == nil {
			_, err = s.verifyRandomFile(0)
		}
	}
	return errors.Join(err, s.close())
}

// runOpenLoop measures each append from the time at which it was due.
func (c *appendCommand) runOpenLoop(common *Common, s *store, duration time.Duration) *measurement {
	const senderCount = 8
	m := common.startMeasurement()
	first := s.fileCount.Load()
	s.fileCount.Add(int64(float64(c.Rate) * duration.Seconds()))
	var pending sync.WaitGroup
	for sender := range int64(senderCount) {
		pending.Go(func() {
			for index := first + sender; index < s.fileCount.Load(); index += senderCount {
				due := m.start.Add(time.Duration(index-first) * time.Second / time.Duration(c.Rate))
				time.Sleep(time.Until(due))
				replica, key, content := s.locateFile(index)
				pending.Add(1)
				replica.StartAppend(storage.Upload{Key: key, Digest: storage.Digest{1}}, [][]byte{content}, func(_ storage.FileInfo, err error) {
					m.record(due, len(content), err)
					pending.Done()
				})
			}
		})
	}
	pending.Wait()
	return m
}

type readCommand struct {
	Layout
	Fill    time.Duration `default:"5s" help:"How long to store files first."`
	Readers int           `default:"128" help:"Concurrent reads."`
}

// Run compares cold reads of files with O_DIRECT reads of as many bytes from the same segments.
func (c *readCommand) Run(common *Common) error {
	s, err := c.openStore(common.Directory)
	if err != nil {
		return err
	}
	if err := common.runClosedLoop(c.Fill, c.Workers, s.storeNextFile).report("fill"); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(common.Directory, "*", map[bool]string{false: "*.data", true: "*.chunks"}[c.Size > storage.MaxAppendSize]))
	if err != nil {
		return err
	}
	unix.Sync()
	var files []*os.File
	for _, path := range paths {
		file, err := os.OpenFile(path, unix.O_DIRECT, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		files = append(files, file)
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
	}
	output, err := allocateAligned(c.Readers * c.Size)
	if err != nil {
		return err
	}
	filesPerSegment := s.fileCount.Load() / int64(len(files))
	rawErr := common.runClosedLoop(common.Duration, c.Readers, func(worker int) (int, error) {
		return files[mathrand.IntN(len(files))].ReadAt(output[worker*c.Size:][:c.Size], mathrand.Int64N(filesPerSegment)*int64(c.Size))
	}).report(fmt.Sprintf("direct read %dK", c.Size>>10))
	err = common.runClosedLoop(common.Duration, c.Readers, s.verifyRandomFile).report(fmt.Sprintf("cold read %dK", c.Size>>10))
	// The first files are few enough to be cached after their first read.
	s.fileCount.Store(min(s.fileCount.Load(), max(1, int64(256<<20/c.Size))))
	warmErr := common.runClosedLoop(common.Duration, c.Readers, s.verifyRandomFile).report(fmt.Sprintf("warm read %dK", c.Size>>10))
	return errors.Join(rawErr, err, warmErr, s.close())
}
