package segment

import (
	"encoding/json"
	"fmt"
	"time"
)

// Metadata tracks that record how much of the source has been read. The values are part of the store's key format.
const (
	// TrackIndexRecord holds one IndexRecord for each index pass, from index 0 on. Demand for it is such a pass.
	TrackIndexRecord Track = 0x022
	// TrackKeyframeScan and TrackPacketScan hold the frontiers of scans. The object
	// at index n has the result for the media times from 0 up to at least n * ScanUnit.
	TrackKeyframeScan Track = 0x023
	TrackPacketScan   Track = 0x024
)

// ScanUnit is the media time between two indexes of a scan track.
const ScanUnit = time.Millisecond

// IsScan reports whether the track holds the frontiers of a scan.
func (t Track) IsScan() bool { return t == TrackKeyframeScan || t == TrackPacketScan }

const (
	indexRecordFormat = 1
	// maxSeekTime is the longest wait for a cold segment that promise P4 allows.
	maxSeekTime = 3 * time.Second
)

// SeekPartCount is the number of parts for which IndexRecord.SeekTime is computed.
const SeekPartCount = 4

// IndexRecord is the result of a read of the whole source. It is published after the manifest that the read has yielded.
type IndexRecord struct {
	// Damage names the missing or damaged parts of the source. It is empty if there are none.
	Damage      string `json:"damage,omitempty"`
	HasOriginal bool   `json:"has_original,omitempty"`
	// SeekTime is the time in which one core of the worker encodes the costliest part of the costliest
	// segment, and SegmentTime that for a segment within a run. Both are zero without video.
	SeekTime    time.Duration `json:"seek_time_ns,omitempty"`
	SegmentTime time.Duration `json:"segment_time_ns,omitempty"`
}

// IsSlow reports whether a cold seek can miss its deadline, or an encode is slower than playback.
func (r IndexRecord) IsSlow() bool { return r.SeekTime > maxSeekTime || r.SegmentTime > Duration }

type storedIndexRecord struct {
	Format int `json:"format"`
	IndexRecord
}

// EncodeIndexRecord returns the stored form of record.
func EncodeIndexRecord(record IndexRecord) []byte {
	encoded, _ := json.Marshal(storedIndexRecord{indexRecordFormat, record}) // JSON can represent every field.
	return encoded
}

// DecodeIndexRecord reverses EncodeIndexRecord.
func DecodeIndexRecord(encoded []byte) (IndexRecord, error) {
	var stored storedIndexRecord
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return IndexRecord{}, fmt.Errorf("decode index record: %w", err)
	} else if stored.Format != indexRecordFormat {
		return IndexRecord{}, fmt.Errorf("index record has format %d, expected %d", stored.Format, indexRecordFormat)
	}
	return stored.IndexRecord, nil
}
