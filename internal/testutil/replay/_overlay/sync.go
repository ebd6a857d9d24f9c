package sync

import _ "unsafe" // For go:linkname.

//go:linkname runtime_markLock
func runtime_markLock(user *uint32)

// MarkUser records which synctest bubble is about to acquire m.
func (m *Mutex) MarkUser() { runtime_markLock(&m.user) }
