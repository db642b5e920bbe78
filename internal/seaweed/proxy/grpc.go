package proxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/net/dial"
)

const (
	// A gRPC message follows a compression flag (1) and its length (4).
	grpcPrefixSize = 5
	// maxGRPCMessageSize exceeds the 2 MiB in which SeaweedFS streams a file.
	maxGRPCMessageSize = 4 << 20
)

// newGRPCClient gives up on a connection early, since a firewall may drop it on every read.
func newGRPCClient() *http.Client {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols: protocols, DialContext: (&dial.Dialer{Timeout: hedgeDelay}).DialContext, DisableCompression: true, IdleConnTimeout: locationLifetime,
	}}
}

func appendIntegerField(message []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), value)
}

// openGRPCStream calls a method of a volume server, and returns the bytes in field 1 of its responses.
// A call that fails only ends early, so the caller must validate those bytes.
func (c *Client) openGRPCStream(ctx context.Context, address, method string, message []byte) (*grpcStream, error) {
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/volume_server_pb.VolumeServer/"+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	response, err := c.grpc.Do(request) //nolint:bodyclose // The caller closes the stream.
	if err != nil {
		return nil, err
	}
	return &grpcStream{ReadCloser: response.Body}, nil
}

type grpcStream struct {
	io.ReadCloser
	unread []byte
}

func (s *grpcStream) Read(buffer []byte) (count int, err error) {
	for len(s.unread) == 0 {
		if s.unread, err = s.readMessageContent(); err != nil {
			return 0, err
		}
	}
	count = copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *grpcStream) readMessageContent() (content []byte, _ error) {
	var prefix [grpcPrefixSize]byte
	if _, err := io.ReadFull(s.ReadCloser, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[1:])
	if prefix[0] != 0 || size > maxGRPCMessageSize {
		return nil, fmt.Errorf("a gRPC message has the prefix %x, expected no compression and at most %d bytes", prefix, maxGRPCMessageSize)
	}
	message := make([]byte, size)
	if _, err := io.ReadFull(s.ReadCloser, message); err != nil {
		return nil, err
	}
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil, protowire.ParseError(length)
		} else if number == 1 && wireType == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(message[protowire.SizeTag(number):])
		}
		message = message[length:]
	}
	return content, nil
}
