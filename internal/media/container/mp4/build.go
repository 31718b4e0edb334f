package mp4

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// samplesPerPage is the count after which a page ends at the next keyframe.
	samplesPerPage = 8192
	usualPageBytes = 64 << 10
	// peakSampleCount AAC frames are shorter than a segment.
	peakSampleCount = 64
	// firstPacketsBytes holds the packets that a probe inspects, if they follow the moov box.
	firstPacketsBytes = 1 << 20
	// maxPreloadedMovieBytes bounds what is taken to be a moov box before its header is read.
	maxPreloadedMovieBytes = 24 << 20
	// maxSampleCount bounds the samples of all tracks, and with them the index at about 70 MB.
	maxSampleCount = 8 << 20
)

var (
	firstBoxTypes    = []string{"ftyp", "moov", "mdat", "wide", "free"}
	proResEntryTypes = []string{"apco", "apcs", "apcn", "apch", "ap4h", "ap4x"}
)

// pageBuilder encodes samples into pages.
type pageBuilder struct {
	encoders   []*container.SampleEncoder
	pageStarts []int64
	// lastPTS is the highest PTS, and endPTS the highest end of a sample.
	lastPTS, endPTS int64
}

// trackBuilder encodes the samples of one track into pages.
type trackBuilder struct {
	pageBuilder
	// media is the mdia box, and defaults is the trex box.
	media, defaults box
	isInvalid       bool
	tables          *Tables
	decodeTime      int64
	// lastDuration is that of the last sample in decoding order.
	lastDuration int64
	// maxCompositionOffset is the largest magnitude, and hasOutlier means that repairOutliers has changed a sample.
	maxCompositionOffset int64
	hasOutlier           bool
	edits                editList
	// hasEditedSamples means that only its several edits make a video track invalid.
	hasEditedSamples bool
	// isUncompressed means that the track is invalid except for BuildPCMIndex.
	isUncompressed bool
	// isRetimed means that the timescale includes the rate of the edits, or that the probe has recorded a dwell edit or a gap.
	isRetimed bool
	// restartDelay is added to the decode times of fragments, so that they do not fall.
	restartDelay time.Duration
	// lastJump is the distance of the decode time of lastFragment from the end of the fragment before it.
	lastJump     time.Duration
	lastFragment fragmentID
	// runBytes counts the current run of peakSampleCount samples.
	sampleCount, runBytes, peakRunBytes int64
	// limit is zero if the track is too short to truncate.
	limit tableLimit
	// inspectedEnd is the offset of the last moof box whose samples of the track ffprobe can need.
	inspectedEnd int64
	// addedSamples holds the samples that a FragmentScan has not visited yet, if keepsAddedSamples.
	addedSamples      []container.Sample
	keepsAddedSamples bool
}

func (b *trackBuilder) addSample(sample container.Sample, compositionOffset int64) {
	sample.PTS = b.decodeTime + compositionOffset
	b.decodeTime, b.lastDuration = b.decodeTime+sample.Duration, sample.Duration
	b.maxCompositionOffset = max(b.maxCompositionOffset, compositionOffset, -compositionOffset)
	b.tables.sampleCount++
	b.isInvalid = b.isInvalid || b.tables.sampleCount > maxSampleCount
	// The last fragment of an interrupted recording is incomplete.
	if sample.Size == 0 || b.tables.isFragmented && sample.Offset+sample.Size > b.tables.fileSize {
		return
	}
	if b.sampleCount, b.runBytes = b.sampleCount+1, b.runBytes+sample.Size; b.sampleCount%peakSampleCount == 0 {
		b.peakRunBytes, b.runBytes = max(b.peakRunBytes, b.runBytes), 0
	}
	if b.encodeSample(sample); b.keepsAddedSamples {
		b.addedSamples = append(b.addedSamples, sample)
	}
}

func (b *pageBuilder) encodeSample(sample container.Sample) { b.appendSample(sample, samplesPerPage) }

// appendSample starts a new page with a keyframe that follows pageSampleCount samples.
func (b *pageBuilder) appendSample(sample container.Sample, pageSampleCount int) {
	b.lastPTS, b.endPTS = max(b.lastPTS, sample.PTS), max(b.endPTS, sample.PTS+sample.Duration)
	if len(b.encoders) == 0 || sample.IsKeyframe && b.encoders[len(b.encoders)-1].SampleCount >= pageSampleCount {
		encoder := &container.SampleEncoder{Page: make([]byte, 0, min(len(b.encoders), 1)*usualPageBytes)}
		b.encoders, b.pageStarts = append(b.encoders, encoder), append(b.pageStarts, sample.PTS)
	}
	b.encoders[len(b.encoders)-1].AddSample(sample)
}

// Tables holds the samples of a file before they are related to ffmpeg's streams.
type Tables struct {
	// Patches corrects the file for ffmpeg.
	Patches []Patch

	builders     map[int64]*trackBuilder
	sampleCount  int
	isFragmented bool
	fileSize     int64
	// movie is the moov box, which has movieSize bytes at movieOffset.
	movie                  box
	movieOffset, movieSize int64
	// laterFiles holds the files that follow the first, and restartDelay is the largest of trackBuilder.restartDelay.
	laterFiles   []laterFile
	restartDelay time.Duration
	outliers     map[fragmentID]bool
	// truncationOffset is the start of the latest file that follows an incomplete fragment.
	truncationOffset int64
	fragments        fragmentHeaders
}

// ReadTables reads the moov box and every moof box. It returns container.ErrUnsupported for other formats.
// scan is optional.
func ReadTables(reader *container.Reader, scan *FragmentScan) (*Tables, error) {
	outliers := map[fragmentID]bool{}
	tables, err := readBoxes(reader, outliers, scan)
	if err == nil && len(outliers) > 0 {
		return readBoxes(reader, outliers, nil)
	}
	return tables, err
}

// readBoxes ignores the decode time of each fragment in outliers, and adds those that it finds.
func readBoxes(reader *container.Reader, outliers map[fragmentID]bool, scan *FragmentScan) (*Tables, error) {
	tables := Tables{fileSize: reader.Size(), outliers: outliers}
	for offset, fragmentOffset := int64(0), int64(0); ; {
		boxType, headerSize, size, err := readBoxHeader(reader, offset, fragmentOffset > 0)
		if err != nil {
			return nil, err
		}
		followsFragment := boxType == "" && offset < reader.Size() && fragmentOffset > 0
		if !followsFragment && (boxType == "" || offset == 0 && !slices.Contains(firstBoxTypes, boxType)) {
			break
		}
		var payload box
		switch {
		case followsFragment:
			offset, err = tables.findFileAfterTruncation(reader, fragmentOffset, offset)
			fragmentOffset = 0
		case boxType == "moov" && tables.builders == nil:
			reader.PlanReads(container.Sample{Offset: offset, Size: size + firstPacketsBytes})
			payload, err = reader.CopyRange(offset+headerSize, size-headerSize)
			tables.movie, tables.movieOffset, tables.movieSize = payload, offset, size
			tables.hideApertures(offset + headerSize)
			if tables.addMovie(payload); tables.movie.findBox("mvex") == nil {
				tables.applyEditRates(offset + headerSize)
				tables.closeOpenEdits()
			} else {
				reader = scan.startScan(&tables, reader)
			}
		case boxType == "ftyp" && tables.builders != nil:
			tables.laterFiles = append(tables.laterFiles, laterFile{offset: offset, isSeparate: offset == tables.truncationOffset})
		case boxType == "moov" && len(tables.laterFiles) > 0:
			payload, err = reader.ReadRange(offset+headerSize, size-headerSize)
			tables.addLaterMovie(payload)
		case boxType == "sidx" && fragmentOffset == 0:
			tables.fragments.hasLeadingIndex = true
		case boxType == "moof":
			reader.PlanReads()
			payload, err = reader.ReadRange(offset+headerSize, size-headerSize)
			tables.addFragment(payload, offset)
			tables.fragments.addFragment(payload, offset)
			fragmentOffset = offset
		}
		if err = cmp.Or(err, scan.visitAddedSamples()); err != nil {
			return nil, err
		}
		if offset += size; boxType == "mdat" && tables.builders == nil {
			reader.PreloadRange(offset, min(reader.Size()-offset, maxPreloadedMovieBytes))
		}
	}
	if len(tables.builders) == 0 {
		return nil, fmt.Errorf("%w: no moov box with a track", container.ErrUnsupported)
	}
	return &tables, nil
}

func (t *Tables) addMovie(movie box) {
	t.builders = map[int64]*trackBuilder{}
	for track := range movie.listChildren("trak") {
		t.addTrack(track)
	}
	for defaults := range movie.findBox("mvex").listChildren("trex") {
		if builder := t.builders[defaults.getWord(1)]; builder != nil {
			builder.defaults = bytes.Clone(defaults)
		}
	}
}

// addTrack adds the samples of a trak box.
func (t *Tables) addTrack(track box) {
	builder, table := &trackBuilder{tables: t}, track.findBox("mdia", "minf", "stbl")
	// Uncompressed audio has one table entry per audio sample, and ffmpeg reads it by chunk.
	builder.isUncompressed = table.findBox("stsz").getWord(1) != 0 && table.findBox("stts").getWord(3) == 1
	builder.edits = parseEditList(track.findBox("edts", "elst"))
	editStarts := builder.edits.starts
	builder.isInvalid = builder.isUncompressed || table.findBox("stsd").getWord(1) != 1 ||
		len(editStarts) > 1 && track.findBox("mdia", "minf", "vmhd") == nil
	builder.addTableSamples(table)
	if len(editStarts) > 1 {
		builder.hasEditedSamples, builder.isInvalid = !builder.isInvalid, true
	}
	if len(editStarts) > 1 || len(editStarts) > 0 && editStarts[0] > builder.limit.decodeTime/2 {
		builder.limit = tableLimit{}
	}
	builder.media = track.findBox("mdia")
	t.builders[track.findBox("tkhd").getWordAfterTimes()] = builder
}

func (t *Tables) addFragment(fragment box, offset int64) {
	t.isFragmented = true
	dataEnd := offset
	for trackFragment := range fragment.listChildren("traf") {
		if builder := t.builders[trackFragment.findBox("tfhd").getWord(1)]; builder != nil {
			if builder.sampleCount == 0 || builder.sampleCount < inspectedSampleCount && builder.isAudioOrVideo() {
				builder.inspectedEnd = offset
			}
			dataEnd = builder.addFragmentSamples(trackFragment, offset, dataEnd)
		}
	}
}

// BuildIndex indexes each stream of description whose timeline is a shifted
// copy of its track's. The shift is taken from ffmpeg's first packet, so edit
// lists mean exactly what they mean to ffmpeg. Declared durations are
// unreliable, so BuildIndex also corrects media.Stream.End, and sets IsCut.
func (t *Tables) BuildIndex(description *media.Description, pages *container.Pages) Index {
	index := Index{}
	for _, stream := range append(description.ListMediaStreams(), description.Subtitles...) {
		builder := t.builders[stream.ID]
		if builder == nil || builder.isInvalid || len(builder.encoders) == 0 {
			continue
		}
		timescale := builder.media.findBox("mdhd").getWordAfterTimes()
		first, isFound := builder.findSample(stream.FirstPacketOffset)
		if !isFound || timescale == 0 {
			continue
		}
		builder.repairOutliers()
		t.alignAudioPages(description, stream, builder)
		track := builder.buildTrack(pages)
		track.Shift = stream.FirstPacketPTS - first.PTS
		t.setEnd(description, stream, track)
		index[stream.Index] = track
	}
	if !t.isFragmented {
		t.correctEnds(description)
		t.markCutStreams(description, index)
	}
	return index
}

// buildTrack adds the pages of the track, and returns it without Shift.
func (b *trackBuilder) buildTrack(pages *container.Pages) Track {
	track := Track{
		Timescale: b.getTimescale(), PageStarts: b.pageStarts, HasOutlier: b.hasOutlier,
		PeakSampleBytes: b.peakRunBytes / peakSampleCount, HeaderPage: pages.AddPages(buildHeader(b.media)),
	}
	for _, encoder := range b.encoders {
		pages.AddPages(encoder.Page)
	}
	return track
}

func (b *trackBuilder) findSample(offset int64) (sample container.Sample, isFound bool) {
	for _, encoder := range b.encoders {
		for sample := range container.DecodeSamples(encoder.Page) {
			if sample.Offset == offset {
				return sample, true
			}
		}
	}
	return sample, false
}

// IsVideoProtected reports whether the video track with id uses Common Encryption, which ffmpeg decodes to noise.
func (t *Tables) IsVideoProtected(id int64) bool {
	builder := t.builders[id]
	return builder != nil && builder.media.findBox("minf", "stbl", "stsd").skipBytes(2*wordBytes).findBox("encv") != nil
}

// HasOnlyProResVideo reports whether the file has video tracks, and all have one of the sample entries of ProRes.
func (t *Tables) HasOnlyProResVideo() (hasVideo bool) {
	for _, builder := range t.builders {
		if builder.media.findBox("minf", "vmhd") == nil {
			continue
		}
		for entryType := range builder.media.findBox("minf", "stbl", "stsd").skipBytes(2 * wordBytes).listAllChildren() {
			if hasVideo = slices.Contains(proResEntryTypes, entryType); !hasVideo {
				return false
			}
		}
	}
	return hasVideo
}
