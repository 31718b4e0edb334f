package segment

// TrackBlockDigests holds the digest records of a title's AES-GCM chunks. The value is part of the store's key format.
const TrackBlockDigests Track = 0x030
