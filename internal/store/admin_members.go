package store

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// CreateStore implements storepb.AdminServiceServer.
func (s *server) CreateStore(ctx context.Context, _ *storepb.Empty) (*storepb.Empty, error) {
	err := s.consensus.CreateCluster(ctx)
	if errors.Is(err, replica.ErrClusterExists) {
		return nil, status.Error(codes.AlreadyExists, err.Error())
	}
	return &storepb.Empty{}, err
}

// AcceptLoss implements storepb.AdminServiceServer.
func (s *server) AcceptLoss(ctx context.Context, _ *storepb.Empty) (*storepb.Empty, error) {
	return &storepb.Empty{}, s.consensus.AcceptLoss(ctx)
}

// AddMember implements storepb.AdminServiceServer.
func (s *server) AddMember(ctx context.Context, request *storepb.AddMemberRequest) (*storepb.Empty, error) {
	id, err := convertNodeID(request.Id)
	if err != nil {
		return nil, err
	}
	return &storepb.Empty{}, s.consensus.AddMember(ctx, id, request.Address)
}

// DeclareLost implements storepb.AdminServiceServer.
func (s *server) DeclareLost(ctx context.Context, request *storepb.DeclareLostRequest) (*storepb.DeclareLostResponse, error) {
	id, err := convertNodeID(request.Id)
	if err != nil {
		return nil, err
	}
	if err := s.consensus.DeclareLost(ctx, id); err != nil {
		return nil, err
	}
	addresses, err := s.consensus.ListAddresses(ctx)
	response := &storepb.DeclareLostResponse{Addresses: map[uint32]string{}}
	for peer, address := range addresses {
		response.Addresses[uint32(peer)] = address
	}
	return response, err
}

// SetDraining implements storepb.AdminServiceServer.
func (s *server) SetDraining(ctx context.Context, request *storepb.SetDrainingRequest) (*storepb.Empty, error) {
	command := index.SetDraining{IsDraining: request.IsDraining, ObservedIndex: request.ObservedIndex}
	for _, number := range request.Ids {
		id, err := convertNodeID(number)
		if err != nil {
			return nil, err
		}
		command.Nodes |= model.NewNodeSet(id)
	}
	if command.IsDraining {
		if err := s.checkDrainSpace(command.Nodes); err != nil {
			return nil, err
		}
	}
	results, err := s.proposeForAdmin(ctx, command)
	switch state := s.index.GetState(); {
	case err != nil || results[0].Outcome == index.Applied:
		return &storepb.Empty{}, err
	case results[0].Outcome == index.NotFound:
		return nil, fmt.Errorf("store nodes %v are not members", (command.Nodes &^ state.GetMemberSet()).ListIDs())
	case results[0].Outcome == index.Conflict:
		return nil, fmt.Errorf("a new node has taken one of the IDs %v since the request was made: check the members, and repeat it",
			command.Nodes.ListIDs())
	default:
		return nil, fmt.Errorf("cannot drain store nodes %v at once, because at least %d of the active nodes %v must remain",
			command.Nodes.ListIDs(), state.GetFaultTolerance()+1, state.GetActiveNodes().ListIDs())
	}
}

func convertNodeID(id uint32) (model.NodeID, error) {
	if id < 1 || id > model.MaxNodeCount {
		return 0, fmt.Errorf("node ID is %d, expected 1 to %d", id, model.MaxNodeCount)
	}
	return model.NodeID(id), nil
}
