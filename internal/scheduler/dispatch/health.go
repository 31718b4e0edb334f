package dispatch

// IsWorkerHealthy reports whether a worker has registered, is not in quarantine, and has reported within LeaseTicks.
// A shorter timeout would move the remuxes and slices of a worker that is only short of CPU time, which costs more of it.
func (d *Dispatcher) IsWorkerHealthy(id WorkerID) bool {
	checked := d.pool.workers[id]
	return checked != nil && checked.silentTicks <= d.tuning.LeaseTicks && !d.pool.isQuarantined(checked)
}
