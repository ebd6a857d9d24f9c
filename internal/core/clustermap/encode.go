package clustermap

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Wire and disk format. A full map is a delta from the empty map, so
// both share one layout. Integers are unsigned varints unless a size is given,
// and a string is its length followed by its bytes.
//
//	magic        4 bytes: "CRMF" (full map) or "CRMD" (delta)
//	version      1 byte: Map.FormatVersion, so a release cannot read the map of a cluster
//	             that it cannot follow
//	base epoch   0 in a full map
//	base         only in a delta: the checksum of the base's full encoding
//	header       cluster ID, epoch, upload width, 3 region names, demotion paused (0 or 1)
//	machines     list of: name
//	nodes        list of: name, region, machine, cell, weight,
//	             state | ResumesDraining<<2 | IsJoining<<3 | hasDiskID<<4 | hasDiskEpoch<<5 | GrowsOnJoin<<6, address,
//	             external address, URL, admin URL, then the disk ID if hasDiskID, and its epoch if hasDiskEpoch
//	controllers  list of: name, region, address, external address, peer URL
//	groups       list of: cell, upload weight | hasUnmovedSlots<<32 | WasExchanged<<33, the unmoved slots if it has any,
//	             created, version, SlotSet of the slots that differ from the base, and for each of those
//	             node<<1 | isMoving, then the previous node if isMoving.
//	             A new group lists all its slots, which gives its width
//	gateways     only if this list or a later one has elements: list of: weight
//	settings     likewise: list of: key, node + 1, value
//	exchanges    likewise: list of: donor, receiver, size, phase, cancelled (0 or 1), epoch of the merge, then
//	             its groups, the donor's nodes and the donor's groups, each as a count and the values
//	checksum     4 bytes, little endian: CRC-32C of all preceding bytes
//
// A list is its length, then each element that differs from the base or extends
// it, preceded by the distance from the last encoded index (the first from -1),
// then a distance of 0.
const (
	magicFull     = "CRMF"
	magicDelta    = "CRMD"
	checksumBytes = 4

	unmovedSlotsBit = 1 << 32
	exchangedBit    = 1 << 33

	resumesDrainingBit NodeState = 1 << 2
	joiningBit         NodeState = 1 << 3
	diskIDBit          NodeState = 1 << 4
	diskEpochBit       NodeState = 1 << 5
	growsOnJoinBit     NodeState = 1 << 6
	nodeFlagBits                 = resumesDrainingBit | joiningBit | diskIDBit | diskEpochBit | growsOnJoinBit
)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

// Encode returns the binary form of a valid map.
func (m *Map) Encode() []byte { return encodeMap(magicFull, &Map{}, m) }

// EncodeDelta returns what from.ApplyDelta needs to produce to. Both must be
// valid maps of one generation of one cluster.
func EncodeDelta(from, to *Map) []byte { return encodeMap(magicDelta, from, to) }

// computeContentChecksum distinguishes maps of equal epoch whose histories have diverged.
func (m *Map) computeContentChecksum() uint32 {
	encoded := m.Encode()
	return binary.LittleEndian.Uint32(encoded[len(encoded)-checksumBytes:])
}

func encodeMap(magic string, base, target *Map) []byte {
	version := target.FormatVersion
	if target.WasRaised() {
		version = target.obsoleteVersion
	}
	e := &encoder{data: append([]byte(magic), byte(version))}
	e.writeUint(uint64(base.Epoch))
	if magic == magicDelta {
		e.writeUint(uint64(base.computeContentChecksum()))
	}
	e.writeStrings(target.ClusterID)
	e.writeUint(uint64(target.Epoch))
	e.writeInts(target.UploadWidth)
	e.writeStrings(target.Regions[:]...)
	e.writeBool(target.IsDemotionPaused)
	writeList(e, base.Machines, target.Machines, isEqual, func(_, machine string) { e.writeStrings(machine) })
	writeList(e, base.Nodes, target.Nodes, isEqual, e.writeNode)
	writeList(e, base.Controllers, target.Controllers, isEqual, e.writeController)
	writeList(e, base.Groups, target.Groups, isGroupEqual, e.writeGroup)
	if len(target.GatewayWeights)+len(target.Settings)+len(target.Exchanges) > 0 {
		writeList(e, nil, target.GatewayWeights, isEqual, func(_, weight uint32) { e.writeUint(uint64(weight)) })
	}
	if len(target.Settings)+len(target.Exchanges) > 0 {
		writeList(e, base.Settings, target.Settings, isEqual, e.writeSetting)
	}
	if len(target.Exchanges) > 0 {
		writeList(e, base.Exchanges, target.Exchanges, isExchangeEqual, e.writeExchange)
	}
	return binary.LittleEndian.AppendUint32(e.data, computeChecksum(e.data))
}

func isEqual[T comparable](a, b T) bool { return a == b }

func isGroupEqual(a, b Group) bool {
	return a.Cell == b.Cell && a.UploadWeight == b.UploadWeight && a.Created == b.Created && a.WasExchanged == b.WasExchanged &&
		a.Version == b.Version && a.UnmovedSlots == b.UnmovedSlots && slices.Equal(a.Slots, b.Slots)
}

func isExchangeEqual(a, b Exchange) bool {
	return a.Donor == b.Donor && a.Receiver == b.Receiver && a.SizeBytes == b.SizeBytes && a.Phase == b.Phase &&
		a.IsCancelled == b.IsCancelled && a.MergedAt == b.MergedAt &&
		slices.Equal(a.Groups, b.Groups) && slices.Equal(a.DonorNodes, b.DonorNodes) && slices.Equal(a.DonorGroups, b.DonorGroups)
}

type encoder struct{ data []byte }

// writeList passes writeElement the zero value as the base of a new element.
func writeList[T any](e *encoder, base, target []T, isEqual func(a, b T) bool, writeElement func(base, target T)) {
	e.writeInts(len(target))
	lastIndex := -1
	for index, element := range target {
		var baseElement T
		if index < len(base) {
			if baseElement = base[index]; isEqual(baseElement, element) {
				continue
			}
		}
		e.writeInts(index - lastIndex)
		writeElement(baseElement, element)
		lastIndex = index
	}
	e.writeInts(0)
}

func (e *encoder) writeNode(_, node Node) {
	e.writeStrings(node.Name)
	e.writeInts(node.Region, node.Machine, node.Cell)
	e.writeUint(uint64(node.Weight))
	if node.ResumesDraining {
		node.State |= resumesDrainingBit
	}
	if node.IsJoining {
		node.State |= joiningBit
	}
	if node.GrowsOnJoin {
		node.State |= growsOnJoinBit
	}
	if node.DiskID != 0 {
		node.State |= diskIDBit
	}
	if node.HasIdentity() {
		node.State |= diskEpochBit
	}
	e.writeUint(uint64(node.State))
	e.writeStrings(node.Address, node.ExternalAddress, node.URL, node.AdminURL)
	if node.DiskID != 0 {
		e.writeUint(node.DiskID)
	}
	if node.HasIdentity() {
		e.writeUint(uint64(node.DiskEpoch))
	}
}

func (e *encoder) writeController(_, controller Controller) {
	e.writeStrings(controller.Name)
	e.writeInts(controller.Region)
	e.writeStrings(controller.Address, controller.ExternalAddress, controller.PeerURL)
}

func (e *encoder) writeSetting(_, setting Setting) {
	e.writeStrings(setting.Key)
	e.writeInts(int(setting.Node) + 1)
	e.writeStrings(setting.Value)
}

func (e *encoder) writeExchange(_, exchange Exchange) {
	e.writeInts(exchange.Donor, exchange.Receiver)
	e.writeUint(uint64(exchange.SizeBytes))
	e.writeUint(uint64(exchange.Phase))
	e.writeBool(exchange.IsCancelled)
	e.writeUint(uint64(exchange.MergedAt))
	writeIndexes(e, exchange.Groups)
	writeIndexes(e, exchange.DonorNodes)
	writeIndexes(e, exchange.DonorGroups)
}

func writeIndexes[T NodeIndex | uint32](e *encoder, indexes []T) {
	e.writeInts(len(indexes))
	for _, index := range indexes {
		e.writeUint(uint64(index))
	}
}

func (e *encoder) writeGroup(base, group Group) {
	e.writeInts(group.Cell)
	weight := uint64(group.UploadWeight)
	if group.WasExchanged {
		weight |= exchangedBit
	}
	if group.UnmovedSlots == 0 {
		e.writeUint(weight)
	} else {
		e.writeUint(weight | unmovedSlotsBit)
		e.writeUint(uint64(group.UnmovedSlots))
	}
	e.writeUint(uint64(group.Created))
	e.writeUint(uint64(group.Version))
	var changed SlotSet
	for index, slot := range group.Slots {
		if index >= len(base.Slots) || base.Slots[index] != slot {
			changed = changed.With(index)
		}
	}
	e.writeUint(uint64(changed))
	for index := range changed.All() {
		if slot := group.Slots[index]; slot.Previous == NoNode {
			e.writeUint(uint64(slot.Node) << 1)
		} else {
			e.writeUint(uint64(slot.Node)<<1 | 1)
			e.writeUint(uint64(slot.Previous))
		}
	}
}

func (e *encoder) writeUint(value uint64) { e.data = binary.AppendUvarint(e.data, value) }

func (e *encoder) writeInts(values ...int) {
	for _, value := range values {
		e.writeUint(uint64(value))
	}
}

func (e *encoder) writeBool(value bool) {
	if value {
		e.writeUint(1)
	} else {
		e.writeUint(0)
	}
}

func (e *encoder) writeStrings(values ...string) {
	for _, value := range values {
		e.writeInts(len(value))
		e.data = append(e.data, value...)
	}
}
