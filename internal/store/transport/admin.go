package transport

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
)

// CallNode passes the admin service of member to call.
func (p *Pool) CallNode(member Member, call func(storepb.AdminServiceClient) error) error {
	channel, err := p.Dial(member.Address)
	if err != nil {
		return err
	}
	defer channel.Close()
	err = call(storepb.NewAdminServiceClient(channel))
	if failure, isRemote := status.FromError(err); err != nil && isRemote {
		return fmt.Errorf("store node %d: %s", member.ID, failure.Message())
	}
	return err
}

// CallWritableNode is CallNode for any member that can commit. After the loss of a majority it
// calls a member with the newest remaining index, so that an operator can list the damage.
func (p *Pool) CallWritableNode(ctx context.Context, call func(storepb.AdminServiceClient) error) error {
	if _, err := p.WaitForMembers(ctx); err != nil {
		return err
	}
	member, err := p.FindWritableNode()
	if err != nil && GetBlocker(err) != storepb.Blocker_MAJORITY_LOST {
		return err
	}
	return p.CallNode(member, call)
}

// ReceiveAll passes each message of stream to visit.
func ReceiveAll[Message any](stream grpc.ServerStreamingClient[Message], visit func(*Message) error) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(message); err != nil {
			return err
		}
	}
}
