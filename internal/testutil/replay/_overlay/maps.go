package maps

import (
	"internal/abi"
	"unsafe"
)

// replayHasAddressKeys reports whether the keys are interfaces, pointers, channels, or plain structs of
// pointers and channels.
func replayHasAddressKeys(typ *abi.MapType) bool {
	return typ.Key.Kind() == abi.Interface || typ.Key.PtrBytes != 0 && typ.Key.TFlag&abi.TFlagRegularMemory != 0
}

// replayHashKey gives all addresses the same hash, because they differ between runs. Only the order
// of insertions then determines the layout of such a map, and a lookup takes linear time.
func replayHashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if replayHasAddressKeys(typ) {
		return seed
	}
	return typ.Hasher(key, seed)
}

// replayCheckSplit prevents an endless loop: no split can separate keys with the same hash.
func replayCheckSplit(typ *abi.MapType) {
	if replayHasAddressKeys(typ) {
		fatal("exact replay supports at most 7168 entries in a map with pointer keys")
	}
}
