package indexclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func (x *testIndex) raiseVersion() {
	result, err := x.applyCommand(schema.NewCommand(&schema.Command_RaiseVersion{RaiseVersion: &schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}}))
	require.NoError(x.t, err)
	require.Equal(x.t, schema.Status_OK, result.Status)
}

// delayedLink delays each command, and each result, by delay.
type delayedLink struct {
	*testIndex
	delay time.Duration
}

func (l delayedLink) SubmitCommand(_ context.Context, command *schema.Command) (*schema.Result, error) {
	time.Sleep(l.delay)
	defer time.Sleep(l.delay)
	return l.applyCommand(command)
}

// startSecondClient returns another gateway's client, which the faults do not affect.
func (x *testIndex) startSecondClient(delay time.Duration) (_ *Client, stop func()) {
	client := New(delayedLink{x, delay})
	ctx, cancel := context.WithCancel(x.t.Context())
	var running sync.WaitGroup
	running.Go(func() { client.Run(ctx) })
	return client, func() { cancel(); running.Wait() }
}

func (x *testIndex) newEmptyPut(label string) *schema.Operation {
	return &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: &schema.PutObject{
		BucketId: x.bucketID, Name: "key", Content: &schema.Content{Md5: make([]byte, 16)}, Tags: []*schema.Pair{{Key: label}},
	}}}
}

func TestUnansweredWriteDoesNotReplaceALaterOne(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.raiseVersion()
		second, stop := x.startSecondClient(0)
		defer stop()
		deletion := &schema.Operation{Kind: &schema.Operation_DeleteObject{DeleteObject: &schema.DeleteObject{BucketId: x.bucketID, Name: "key"}}}
		newAccess := func(isPublic bool) *schema.Operation {
			return &schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: &schema.ConfigureBucket{BucketId: x.bucketID, IsPublic: &isPublic}}}
		}
		describeState := func() string {
			query := &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: x.bucketID, Name: "key"}}}
			result, err := names.RunQuery(x.takeSnapshot(), query)
			require.NoError(t, err)
			return fmt.Sprint(result.GetObject().GetVersion(), result.GetBucket().GetIsPublic())
		}
		for index, operations := range [][2]*schema.Operation{
			{x.newEmptyPut("late"), deletion}, // The name is unused so far.
			{x.newEmptyPut("late"), x.newEmptyPut("acknowledged")},
			{deletion, x.newEmptyPut("acknowledged")},
			{x.newEmptyPut("late"), deletion},
			{newAccess(true), newAccess(false)},
		} {
			x.setFault(fault{delay: 3 * time.Second})
			_, err := x.client.ApplyOperation(x.newContext(100*time.Millisecond), operations[0])
			require.Error(t, err)
			_, err = second.ApplyOperation(x.newContext(time.Second), operations[1])
			require.NoError(t, err)
			expected := describeState()
			x.setFault(fault{})
			time.Sleep(10 * time.Second)
			require.Equal(t, expected, describeState(), "case %d", index)
		}
		x.countOwners() // It audits the rows.
	})
}

func TestSlowWriterSucceedsBesideFastWritersOfTheSameName(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.raiseVersion()
		var writers sync.WaitGroup
		endTime := time.Now().Add(time.Second)
		for _, delay := range []time.Duration{time.Millisecond, 1300 * time.Microsecond, 10 * time.Millisecond} {
			client, stop := x.startSecondClient(delay)
			defer stop()
			for range 8 {
				writers.Go(func() {
					for time.Now().Before(endTime) {
						result, err := client.ApplyOperation(x.newContext(300*time.Millisecond), x.newEmptyPut("concurrent"))
						if assert.NoError(t, err, "delay %v", delay) {
							assert.Equal(t, schema.Status_OK, result.Status)
						}
					}
				})
			}
		}
		writers.Wait()
	})
}

// unguardedLink removes the guards, which the client of release 0.4.0 lacks.
type unguardedLink struct{ delayedLink }

func (l unguardedLink) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	command = proto.CloneOf(command)
	for _, operation := range command.GetBatch().GetOperations() {
		operation.Guard = nil
	}
	return l.delayedLink.SubmitCommand(ctx, command)
}

func TestDistantWriterSucceedsBesideWritersWithAndWithoutGuards(t *testing.T) {
	for _, hasGuards := range []bool{true, false} {
		runWithIndex(t, func(t *testing.T, x *testIndex) {
			x.raiseVersion()
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			for _, delay := range []time.Duration{200 * time.Microsecond, 270 * time.Microsecond, 330 * time.Microsecond} {
				var link Transport = delayedLink{x, delay}
				if !hasGuards {
					link = unguardedLink{delayedLink{x, delay}}
				}
				client := New(link)
				running.Go(func() { client.Run(ctx) })
				running.Go(func() {
					for ctx.Err() == nil {
						_, err := client.ApplyOperation(ctx, x.newEmptyPut("near"))
						assert.True(t, err == nil || ctx.Err() != nil, "error %v", err)
					}
				})
			}
			distant, stop := x.startSecondClient(50 * time.Millisecond)
			defer stop()
			for range 3 {
				result, err := distant.ApplyOperation(x.newContext(time.Second), x.newEmptyPut("distant"))
				require.NoError(t, err, "hasGuards is %v", hasGuards)
				require.Equal(t, schema.Status_OK, result.Status)
			}
		})
	}
}

func TestWriterWithoutGuardsSucceedsBesideWritersOfManyNames(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.raiseVersion()
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		puts := make([]*schema.Operation, 16)
		for index := range puts {
			puts[index] = x.newEmptyPut("concurrent")
			puts[index].GetPutObject().Name = fmt.Sprint("key-", index)
		}
		for _, delay := range []time.Duration{2 * time.Millisecond, 2700 * time.Microsecond, 3300 * time.Microsecond, 4100 * time.Microsecond} {
			client := New(delayedLink{x, delay})
			running.Go(func() { client.Run(ctx) })
			for _, put := range slices.Concat(puts, puts) {
				running.Go(func() {
					for ctx.Err() == nil {
						_, err := client.ApplyOperation(ctx, put)
						assert.True(t, err == nil || ctx.Err() != nil, "error %v", err)
					}
				})
			}
		}
		unguarded := New(unguardedLink{delayedLink{x, 3 * time.Millisecond}})
		running.Go(func() { unguarded.Run(ctx) })
		for range 10 {
			_, err := unguarded.ApplyOperations(x.newContext(300*time.Millisecond), puts...)
			require.NoError(t, err)
		}
		_, err := names.Audit(x.takeSnapshot())
		require.NoError(t, err)
	})
}
