package segment

// The store keeps jobs under these hashes. Their IDs are not valid title IDs, so no title shares their keys.
var (
	JobRegistryHash = HashTitle("/job-registry")
	JobRecordsHash  = HashTitle("/job-records")
)

// HoldsJobs reports whether the store keeps records of jobs, and not segments, under t.
func (t TitleVersion) HoldsJobs() bool {
	return t.TitleHash == JobRegistryHash || t.TitleHash == JobRecordsHash
}
