package sizing

const (
	secondsPerYear = 365 * secondsPerDay
	// The nodes keep a segment for a day, and at most maxUnpackedCount of them, at up to maxDiskRatio: see docs/cold-tier.md.
	maxUnpackedCount = 10e6
	maxDiskRatio     = 0.65
	// titleRecordBytes is the index of one title version on each node, and packRowBytes the row of an object in its pack.
	titleRecordBytes, packRowBytes = 200, 60
	// nodeReserveBytes covers the reserve of the index, the Raft log, and a snapshot in transfer.
	nodeReserveBytes = 10e9
)

// Year describes a store with a cold tier after the audience has watched for a year. It is an upper bound:
// the hit ratio stays constant until the played tracks of the whole archive are stored.
type Year struct {
	PublishesPerSecond float64 `json:"publishes_per_s"`
	// LinkBytesPerSecond is what each node receives from publishes and moves. DegradedLinkBytesPerSecond is that with f nodes down.
	LinkBytesPerSecond         float64 `json:"link_bytes_per_s"`
	DegradedLinkBytesPerSecond float64 `json:"degraded_link_bytes_per_s"`
	// NodeDiskBytes is the disk of one node on which no segment moves for lack of space.
	NodeDiskBytes float64 `json:"node_disk_bytes"`
	BucketBytes   float64 `json:"bucket_bytes"`
}

// storedObjects sums the objects of one kind. The fields after the rates cover a year, and diskBytes all nodes.
type storedObjects struct {
	countPerSecond, bytesPerSecond float64
	count, byteCount, diskBytes    float64
}

// addObjects adds countPerSecond objects of size bytes, until there are maxCount.
func (s *storedObjects) addObjects(size int, countPerSecond, maxCount float64, nodeCount int) {
	count := min(countPerSecond*secondsPerYear, maxCount)
	s.countPerSecond += countPerSecond
	s.bytesPerSecond += countPerSecond * float64(size)
	s.count += count
	s.byteCount += count * float64(size)
	s.diskBytes += count * computeDiskBytes(size, nodeCount)
}

func predictYear(segments, metadata storedObjects, scenario Scenario) Year {
	nodeCount, survivorCount := float64(scenario.StoreNodeCount), float64(scenario.StoreNodeCount/2+1)
	unpackedRatio := min(segments.countPerSecond*secondsPerDay, maxUnpackedCount, segments.count) / max(segments.count, 1)
	// Metadata stays on the nodes while it takes less than half of their disks.
	metadataBytes := metadata.diskBytes/nodeCount + titleRecordBytes*min(float64(scenario.TitleCount), metadata.count)
	// A mover receives each byte twice: as shards, and when it reads its pack back.
	publishedRate, movedRate := segments.bytesPerSecond+metadata.bytesPerSecond, 2*segments.bytesPerSecond
	return Year{
		PublishesPerSecond:         segments.countPerSecond + metadata.countPerSecond,
		LinkBytesPerSecond:         publishedRate/survivorCount + movedRate/nodeCount,
		DegradedLinkBytesPerSecond: publishedRate + movedRate/survivorCount,
		NodeDiskBytes: nodeReserveBytes +
			max((unpackedRatio*segments.diskBytes/nodeCount+metadataBytes)/maxDiskRatio, 2*metadataBytes),
		BucketBytes: segments.byteCount + segments.count*packRowBytes,
	}
}
