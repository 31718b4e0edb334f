package peercache

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
)

// Cache is what a gateway offers to the others, as storeview.View does.
type Cache interface {
	CheckSharing() error
	ReadForPeer(ctx context.Context, key segment.Key) (*storeview.Object, error)
}

type server struct {
	gatewaypb.UnimplementedCacheServiceServer
	group *Group
	cache Cache
}

func (s *server) checkCall(peerID uint64) error {
	if peerID != s.group.self.ID {
		return fmt.Errorf("the call is for gateway %x, but this is %x", peerID, s.group.self.ID)
	}
	return s.cache.CheckSharing()
}

func (s *server) Ping(_ context.Context, request *gatewaypb.PingRequest) (*gatewaypb.PingResponse, error) {
	return &gatewaypb.PingResponse{
		HasScheduler: s.group.hasScheduler.Load(), HasTitleList: s.group.config.Titles.HasList(),
		HasCapacity: s.group.hasCapacity.Load(), OwnDelayMs: s.group.ownDelayMilliseconds.Load(),
	}, s.checkCall(request.GetPeerId())
}

func (s *server) Read(ctx context.Context, request *gatewaypb.ReadRequest) (*gatewaypb.ReadResponse, error) {
	key, err := segment.DecodeKey(request.GetKey())
	if err := cmp.Or(err, s.checkCall(request.GetPeerId())); err != nil {
		return nil, err
	}
	object, err := s.cache.ReadForPeer(ctx, key)
	if err != nil {
		return nil, err
	}
	requested := storeview.ByteRange{Offset: int(request.GetOffset()), Length: int(request.GetLength())}
	return encodeContent(s.group.config.Sealer, key, requested, object.Object)
}
