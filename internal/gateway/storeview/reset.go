package storeview

// resetTitles discards everything that the store reported before it was restored to an earlier state.
func (v *View) resetTitles() {
	for offset := range v.stripes {
		owner := &v.stripes[offset]
		owner.mutex.Lock()
		for version, title := range owner.titles {
			if wasPurged := title.clearReadiness(); wasPurged {
				// The subscription has ended, so the next use starts a new one.
				v.deleteTitleLocked(owner, version)
			}
		}
		owner.mutex.Unlock()
	}
	v.cache.InvalidateAll()
	v.resetCount.Add(1)
}

// GetResetCount returns the number of restores of the store that the view has seen. It ends the validity of derived caches.
func (v *View) GetResetCount() uint64 { return v.resetCount.Load() }

func (t *Title) clearReadiness() (wasPurged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.ready)
	clear(t.established)
	t.dropUnsentLocked()
	return t.isSynchronized && !t.isLive.Load()
}
