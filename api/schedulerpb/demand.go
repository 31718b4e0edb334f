// Package schedulerpb holds the scheduler's gRPC services and the conversions
// between their messages and the domain types.
package schedulerpb

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const valuesPerWindow = 3

// EncodeTitleRef converts title to its message.
func EncodeTitleRef(title segment.TitleRef) *TitleRef {
	return &TitleRef{
		TitleHash: title.TitleHash, Version: uint64(title.Version),
		Id: title.ID, Revision: title.Revision, Generation: uint64(title.Generation),
	}
}

// Decode reverses EncodeTitleRef.
func (x *TitleRef) Decode() segment.TitleRef {
	return segment.TitleRef{
		TitleVersion: segment.TitleVersion{TitleHash: x.GetTitleHash(), Version: segment.Version(x.GetVersion())},
		ID:           x.GetId(), Revision: x.GetRevision(), Generation: segment.Generation(x.GetGeneration()),
	}
}

// EncodeDemand converts stated to its message.
func EncodeDemand(id demand.ID, stated demand.Demand) *Demand {
	message := &Demand{
		Id: uint64(id), Title: EncodeTitleRef(stated.Title), Rate: stated.Rate, SourceCosts: stated.SourceCosts,
		PositionUs: stated.Position.Microseconds(), AgeUs: stated.Age.Microseconds(),
		SinceSeekUs: stated.SinceSeek.Microseconds(),
		SessionId:   uint64(stated.Session.ID), Client: stated.Session.Client, Stage: uint32(stated.Session.Stage),
		SessionState: uint32(stated.Session.State), SegmentCount: stated.SegmentCount, CopiesAudio: stated.CopiesAudio,
		IsJob: stated.IsJob, SegmentDurationUs: stated.SegmentDuration.Microseconds(),
		DecodeFactor: stated.CostFactors.Decode, OutputFactor: stated.CostFactors.Output,
		ShortGopSeconds: stated.CostFactors.ShortGOPSeconds, Windows: make([]uint32, 0, valuesPerWindow*len(stated.Windows)),
	}
	if pixelCounts := stated.CostFactors.PixelCounts; pixelCounts[0] > 0 {
		message.PixelCounts = slices.Clone(pixelCounts[:])
	}
	for _, track := range stated.Tracks {
		message.Tracks = append(message.Tracks, uint32(track))
	}
	for _, window := range stated.Windows {
		message.Windows = append(message.Windows, uint32(window.Tier), window.Start, window.End)
	}
	return message
}

// Decode reverses EncodeDemand.
func (x *Demand) Decode() (demand.Demand, error) {
	stated := demand.Demand{
		Title: x.GetTitle().Decode(), Rate: x.GetRate(), SourceCosts: x.GetSourceCosts(),
		Position: DecodeDuration(x.GetPositionUs()), Age: DecodeDuration(x.GetAgeUs()),
		SinceSeek: DecodeDuration(x.GetSinceSeekUs()), SegmentDuration: DecodeDuration(x.GetSegmentDurationUs()),
		SegmentCount: x.GetSegmentCount(), CopiesAudio: x.GetCopiesAudio(), IsJob: x.GetIsJob(),
		CostFactors: segment.CostFactors{
			Decode: x.GetDecodeFactor(), Output: x.GetOutputFactor(), ShortGOPSeconds: x.GetShortGopSeconds(),
		},
		Session: demand.Session{
			ID: demand.ID(x.GetSessionId()), Client: x.GetClient(), Stage: demand.Stage(x.GetStage()),
			State: demand.SessionState(x.GetSessionState()),
		},
		Windows: make([]demand.Window, 0, len(x.GetWindows())/valuesPerWindow),
	}
	copy(stated.CostFactors.PixelCounts[:], x.GetPixelCounts())
	for _, track := range x.GetTracks() {
		stated.Tracks = append(stated.Tracks, segment.Track(track))
	}
	for values := range slices.Chunk(x.GetWindows(), valuesPerWindow) {
		if len(values) != valuesPerWindow || values[0] >= demand.TierCount {
			return stated, fmt.Errorf("demand %d has window %v, expected tier, start and end", x.GetId(), values)
		}
		stated.Windows = append(stated.Windows,
			demand.Window{Tier: demand.Tier(values[0]), Range: segment.Range{Start: values[1], End: values[2]}})
	}
	return stated, nil
}

// DecodeDuration converts a field in microseconds.
func DecodeDuration(microseconds int64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}
