package audit

import (
	"context"
	"encoding/json"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxDetailsSize is the encoded size above which the arguments of a call are omitted.
const maxDetailsSize = 4 << 10

var (
	// queryPattern matches the admin procedures that change nothing. GetCollection is recorded, since it returns a read key.
	queryPattern = regexp.MustCompile(`^(Index)?(Get|List|Lookup|Check|Plan|Find)`)
	// secretFieldPattern matches the fields whose values no record has.
	secretFieldPattern = regexp.MustCompile(`(secrets?|read_key|hash|token)$`)
)

// RecordCall implements rpc.Server.AuditCall.
func (l *Log) RecordCall(ctx context.Context, procedure string, request any) error {
	if l == nil || queryPattern.MatchString(procedure) && procedure != "GetCollection" {
		return nil
	}
	event := Event{Action: procedure}
	if message, isMessage := request.(proto.Message); isMessage {
		event.Details = DescribeMessage(message)
	}
	return l.Record(ctx, event)
}

// DescribeMessage returns message without its secrets, for Event.Details.
func DescribeMessage(message proto.Message) any {
	if size := proto.Size(message); size > maxDetailsSize {
		return map[string]int{"omittedBytes": size}
	}
	redacted := proto.Clone(message)
	_ = protorange.Range(redacted.ProtoReflect(), func(path protopath.Values) error { // It fails only if the callback does.
		if nested, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			redactFields(nested)
		}
		return nil
	})
	text, err := protojson.Marshal(redacted)
	if err != nil {
		return map[string]string{"error": err.Error()}
	}
	return json.RawMessage(text)
}

func redactFields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		switch {
		case field.Message() != nil || !secretFieldPattern.MatchString(string(field.Name())):
		case field.Kind() == protoreflect.StringKind && !field.IsList():
			message.Set(field, protoreflect.ValueOfString("redacted"))
		default:
			message.Clear(field)
		}
		return true
	})
}
