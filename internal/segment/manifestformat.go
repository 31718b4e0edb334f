package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
)

// A stored manifest is one line of JSON, and then the bytes of its tables. Those are the fields that grow with the title's
// duration, in the form that they have in memory. Up to 15d1f199 it had jsonManifestFormat, with all fields in the JSON.
const manifestFormat, jsonManifestFormat = 2, 1

// The order of the tables. Those of Original.Tracks follow, and one that is empty belongs to a track on the grid.
const (
	sourceCostsTable = iota
	pageDigestsTable
	pageBundlesTable
	encoderDataTable
	firstStartsTable
)

// repeatedStarts is the table of a track that has the Starts of the first one.
const repeatedStarts = "="

type storedManifest struct {
	Format        int   `json:"format"`
	ProbeRevision int   `json:"probe_revision"`
	TableSizes    []int `json:"table_sizes,omitempty"`
	Manifest
}

// EncodeManifest returns the stored form of manifest.
func EncodeManifest(manifest *Manifest) ([]byte, error) {
	stored := storedManifest{Format: manifestFormat, ProbeRevision: ProbeRevision, Manifest: *manifest}
	pageBundles, _ := binary.Append(nil, binary.LittleEndian, manifest.PageBundles) // Its elements have a fixed size.
	tables := [][]byte{
		sourceCostsTable: manifest.SourceCosts, pageDigestsTable: manifest.PageDigests,
		pageBundlesTable: pageBundles, encoderDataTable: manifest.EncoderData,
	}
	stored.SourceCosts, stored.PageDigests, stored.PageBundles, stored.EncoderData = nil, nil, nil, nil
	stored.Original.Tracks = slices.Clone(manifest.Original.Tracks)
	for offset, track := range manifest.Original.Tracks {
		if stored.Original.Tracks[offset].Starts = nil; offset > 0 && track.Starts.isEqual(manifest.Original.Tracks[0].Starts) {
			tables = append(tables, []byte(repeatedStarts))
		} else {
			tables = append(tables, track.Starts.encode())
		}
	}
	for _, table := range tables {
		stored.TableSizes = append(stored.TableSizes, len(table))
	}
	line, err := json.Marshal(stored)
	return slices.Concat(line, []byte("\n"), slices.Concat(tables...)), err
}

// DecodeManifest reverses EncodeManifest. The result does not retain encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	var stored storedManifest
	line, tables, _ := bytes.Cut(encoded, []byte("\n"))
	err := json.Unmarshal(line, &stored)
	switch {
	case err != nil:
	case stored.Format == manifestFormat:
		err = stored.decodeTables(tables)
	case stored.Format == jsonManifestFormat:
		for offset := range stored.Original.Tracks {
			if track, first := &stored.Original.Tracks[offset], stored.Original.Tracks[0].Starts; track.Starts.isEqual(first) {
				track.Starts = first
			}
		}
	default:
		return nil, fmt.Errorf("title manifest has format %d, expected %d or %d", stored.Format, jsonManifestFormat, manifestFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("decode title manifest: %w", err)
	}
	stored.RevisionLag = ProbeRevision - stored.ProbeRevision
	return &stored.Manifest, nil
}

func (s *storedManifest) decodeTables(encoded []byte) (err error) {
	tracks, tables := s.Original.Tracks, make([][]byte, len(s.TableSizes))
	if len(tables) != firstStartsTable+len(tracks) {
		return fmt.Errorf("it has %d tables, expected %d", len(tables), firstStartsTable+len(tracks))
	}
	for index, size := range s.TableSizes {
		if size < 0 || size > len(encoded) {
			return fmt.Errorf("table %d has %d bytes, but %d remain", index, size, len(encoded))
		} else if size > 0 {
			tables[index], encoded = slices.Clip(bytes.Clone(encoded[:size])), encoded[size:]
		}
	}
	s.SourceCosts, s.PageDigests, s.EncoderData = tables[sourceCostsTable], tables[pageDigestsTable], tables[encoderDataTable]
	if table := tables[pageBundlesTable]; table != nil {
		s.PageBundles = make([]uint32, len(table)/4)
		_, err = binary.Decode(table, binary.LittleEndian, s.PageBundles)
	}
	for offset := 0; offset < len(tracks) && err == nil; offset++ {
		if table := tables[firstStartsTable+offset]; string(table) == repeatedStarts {
			tracks[offset].Starts = tracks[0].Starts
		} else if table != nil {
			tracks[offset].Starts, err = decodeStartTimes(table)
		}
	}
	return err
}

// EstimateBytes returns the memory that the result of DecodeManifest retains.
func (m *Manifest) EstimateBytes() int {
	const fixedBytes, trackBytes = 1 << 10, 256
	size := fixedBytes + len(m.EncoderData) + len(m.SourceCosts) + len(m.PageDigests) + 4*len(m.PageBundles)
	for _, text := range slices.Concat(m.Warnings, m.Origin.EndChunks) {
		size += len(text)
	}
	var previous *StartTimes
	for _, track := range slices.Concat(m.Tracks, m.Original.Tracks) {
		if size += trackBytes + len(track.InitSegment) + len(track.Label); track.Starts != previous {
			size, previous = size+track.Starts.CountBytes(), track.Starts
		}
	}
	return size
}
