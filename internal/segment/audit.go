package segment

// TrackAudit has an object at index 0 once an audit has found that the source matches the probe of the
// version. Its other objects are the leases of audits. The value is part of the store's key format.
const TrackAudit Track = 0x020

// TrackPacketAudit is TrackAudit for the audit of every video packet.
const TrackPacketAudit Track = 0x021
