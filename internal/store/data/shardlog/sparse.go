package shardlog

// FindSparseRecords returns those of live, the referenced records of extent, that keep a block allocated
// of which less than half is referenced. Only whole blocks can be freed, so they are worth writing again.
func FindSparseRecords(extent Extent, live []Record) (sparse []Record) {
	liveBytes := map[int64]int64{(extent.Size - 1) / blockBytes: blockBytes} // The last block may still fill.
	for _, record := range live {
		start, end := record.Address.GetOffset(), record.getEndOffset()
		first, last := start/blockBytes, (end-1)/blockBytes
		if record.Size >= blockBytes {
			liveBytes[first], liveBytes[last] = blockBytes, blockBytes
			continue
		}
		for block := first; block <= last; block++ {
			liveBytes[block] += min(end, (block+1)*blockBytes) - max(start, block*blockBytes)
		}
	}
	for _, record := range live {
		first, last := record.Address.GetOffset()/blockBytes, (record.getEndOffset()-1)/blockBytes
		if 2*max(liveBytes[first], liveBytes[last]) < blockBytes {
			sparse = append(sparse, record)
		}
	}
	return sparse
}
