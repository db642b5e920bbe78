package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// fillStrings sets every string and bytes field of message and of all messages below it.
func fillStrings(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		var value protoreflect.Value
		switch {
		case field.IsMap():
			continue
		case field.Kind() == protoreflect.StringKind:
			value = protoreflect.ValueOfString(string(field.Name()))
		case field.Kind() == protoreflect.BytesKind:
			value = protoreflect.ValueOfBytes([]byte(field.Name()))
		case field.Kind() != protoreflect.MessageKind:
			continue
		case field.IsList():
			value = message.NewField(field).List().NewElement()
			fillStrings(value.Message())
		default:
			value = message.NewField(field)
			fillStrings(value.Message())
		}
		if field.IsList() {
			message.Mutable(field).List().Append(value)
		} else {
			message.Set(field, value)
		}
	}
}

func TestRestoredVolumeSharesNoMemoryWithItsRecord(t *testing.T) {
	const key = 2<<32 | 1
	ordered := new(metadata.OrderedVolumeRecord)
	fillStrings(ordered.ProtoReflect())
	ordered.State, ordered.Secret, ordered.RetainedKeys = metadata.Sealed, make([]byte, fileid.SecretSize), nil
	for _, stripe := range []*metadata.StripeRecord{ordered.Stripe, ordered.PendingStripe} {
		stripe.Id, stripe.DescriptorDigest = make([]byte, protocol.StripeIDSize), make([]byte, protocol.DescriptorDigestSize)
	}
	value, err := proto.Marshal(&metadata.VolumeRecord{Ordered: ordered})
	require.NoError(t, err)

	state := metadata.New(1)
	restorer := state.NewRestorer()
	require.NoError(t, restorer.Put(key, value))
	restorer.Install(1, maps.All(map[uint64][]byte{}))
	expected := dumpState(t, state)
	require.Contains(t, string(expected[key]), "collection")
	clear(value)
	require.Equal(t, expected, dumpState(t, state))
}
