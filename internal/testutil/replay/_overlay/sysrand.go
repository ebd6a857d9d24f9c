package sysrand

import _ "unsafe" // For go:linkname.

// runtime_fillRandom reports whether it has filled buffer from the generator of a synctest bubble.
//
//go:linkname runtime_fillRandom
//go:noescape
func runtime_fillRandom(buffer []byte) bool
