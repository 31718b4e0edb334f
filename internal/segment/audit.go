package segment

// Release c36299b has written these tracks. Each has an object at index 0 if a scan of all keyframes, or of
// all video packets, has found that the source matches the probe. The values are part of the store's key format.
const (
	TrackAudit       Track = 0x020
	TrackPacketAudit Track = 0x021
)
