package store

// CountQueuedUpdates returns the number of updates that the writer has not taken yet.
func (s *Store) CountQueuedUpdates() int {
	s.updates.mutex.Lock()
	defer s.updates.mutex.Unlock()
	return len(s.updates.updates)
}
