package dispatch

// IsWorkerHealthy reports whether a worker has registered, and is neither silent nor in quarantine.
func (d *Dispatcher) IsWorkerHealthy(id WorkerID) bool {
	checked := d.workers[id]
	return checked != nil && !checked.isSilent() && !d.isQuarantined(checked)
}
