package dispatch

// IsWorkerHealthy reports whether a worker has registered, and is neither silent nor in quarantine.
func (d *Dispatcher) IsWorkerHealthy(id WorkerID) bool {
	checked := d.pool.workers[id]
	return checked != nil && !checked.isSilent() && !d.pool.isQuarantined(checked)
}
