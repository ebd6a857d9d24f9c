package clustermap

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

var (
	// ErrCorrupt means that bytes are not an intact encoding of a valid map.
	ErrCorrupt = errors.New("corrupt cluster map")
	// ErrBaseMismatch means that a delta was computed from a different map.
	ErrBaseMismatch = errors.New("delta does not apply to this cluster map")
)

// Decode parses and validates the output of Map.Encode. The result does not
// reference data, and has at least MinFormatVersion.
func Decode(data []byte) (*Map, error) {
	m, err := decodeMap(magicFull, &Map{}, data)
	if err != nil {
		return nil, fmt.Errorf("decode cluster map: sizeBytes=%d: %w", len(data), err)
	}
	return m, nil
}

// ApplyDelta returns the validated map that results from the output of
// EncodeDelta. It shares the slots of unchanged groups with m.
func (m *Map) ApplyDelta(data []byte) (*Map, error) {
	next, err := decodeMap(magicDelta, m, data)
	if err != nil {
		return nil, fmt.Errorf("apply cluster map delta: sizeBytes=%d: %w", len(data), err)
	}
	return next, nil
}

func decodeMap(magic string, base *Map, data []byte) (*Map, error) {
	version, body, err := openEnvelope(magic, data)
	if err != nil {
		return nil, err
	}
	d := &decoder{data: body}
	baseEpoch := Epoch(d.readUint(math.MaxUint64))
	var expectedChecksum, actualChecksum uint32
	if magic == magicDelta {
		expectedChecksum, actualChecksum = uint32(d.readUint(math.MaxUint32)), base.computeContentChecksum()
	}
	m := d.readHeader()
	if m.FormatVersion = version; version < MinFormatVersion {
		m.FormatVersion, m.obsoleteVersion = MinFormatVersion, version
	}
	if d.err != nil {
		return nil, d.err
	}
	if baseEpoch != base.Epoch || expectedChecksum != actualChecksum ||
		(magic == magicDelta && m.ClusterID != base.ClusterID) {
		return nil, fmt.Errorf("%w: its base has clusterID=%q epoch=%d checksum=%08x, this map has clusterID=%q epoch=%d checksum=%08x",
			ErrBaseMismatch, m.ClusterID, baseEpoch, expectedChecksum, base.ClusterID, base.Epoch, actualChecksum)
	}
	m.Machines = readList(d, base.Machines, func(machine *string) { *machine = d.readString() })
	m.Nodes = readList(d, base.Nodes, d.readNode)
	m.Controllers = readList(d, base.Controllers, d.readController)
	m.Groups = readList(d, base.Groups, d.readGroup)
	if len(d.data) > 0 {
		m.GatewayWeights = readList(d, nil, func(weight *uint32) { *weight = uint32(d.readUint(math.MaxUint32)) })
	}
	if len(d.data) > 0 {
		m.Settings = readList(d, base.Settings, d.readSetting)
	}
	if len(d.data) > 0 && version >= FormatVersion4 {
		m.Exchanges = readList(d, base.Exchanges, d.readExchange)
	}
	if len(d.data) > 0 {
		d.setError("trailing bytes")
	}
	if d.err != nil {
		return nil, d.err
	}
	if err := m.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return m, nil
}

// openEnvelope checks the magic, the version and the checksum, and returns the
// version and the bytes between it and the checksum.
func openEnvelope(magic string, data []byte) (FormatVersion, []byte, error) {
	end := len(data) - checksumBytes
	if end <= len(magic) || string(data[:len(magic)]) != magic {
		return 0, nil, fmt.Errorf("%w: too short, or does not start with %q", ErrCorrupt, magic)
	}
	if expected, actual := binary.LittleEndian.Uint32(data[end:]), computeChecksum(data[:end]); expected != actual {
		return 0, nil, fmt.Errorf("%w: expectedChecksum=%08x actualChecksum=%08x", ErrCorrupt, expected, actual)
	}
	version := FormatVersion(data[len(magic)])
	return version, data[len(magic)+1 : end], version.Validate()
}

// decoder keeps its first error, after which every read returns zero.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) setError(reason string) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s: remainingBytes=%d", ErrCorrupt, reason, len(d.data))
	}
	d.data = nil
}

func (d *decoder) readUint(limit uint64) uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 || value > limit {
		d.setError("integer is truncated or out of range")
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInt(limit int) int { return int(d.readUint(uint64(limit))) }

func (d *decoder) readString() string {
	size := d.readInt(math.MaxInt32)
	if size > len(d.data) {
		d.setError("string is truncated")
		return ""
	}
	value := string(d.data[:size])
	d.data = d.data[size:]
	return value
}

// readList passes readElement a copy of the base element to overwrite.
func readList[T any](d *decoder, base []T, readElement func(*T)) []T {
	// A new element takes at least two bytes, which bounds the allocation.
	length := d.readInt(len(base) + len(d.data)/2)
	var list []T
	if length > 0 {
		list = make([]T, length)
		copy(list, base)
	}
	for index := -1; d.err == nil; {
		distance := d.readInt(length - 1 - index)
		if distance == 0 {
			break
		}
		index += distance
		readElement(&list[index])
	}
	return list
}

func (d *decoder) readHeader() *Map {
	m := &Map{ClusterID: d.readString(), Epoch: Epoch(d.readUint(math.MaxUint64)), UploadWidth: d.readInt(MaxWidth)}
	for region := range m.Regions {
		m.Regions[region] = d.readString()
	}
	m.IsDemotionPaused = d.readUint(1) == 1
	return m
}

func (d *decoder) readNode(node *Node) {
	*node = Node{
		Name:     d.readString(),
		Region:   d.readInt(RegionCount - 1),
		Machine:  d.readInt(math.MaxInt32),
		Cell:     d.readInt(math.MaxInt32),
		Weight:   uint32(d.readUint(math.MaxUint32)),
		State:    NodeState(d.readUint(uint64(StateRemoved | nodeFlagBits))),
		Endpoint: Endpoint{Address: d.readString(), ExternalAddress: d.readString()},
		URL:      d.readString(),
		AdminURL: d.readString(),
	}
	if node.State&diskIDBit != 0 {
		node.DiskID = d.readUint(math.MaxUint64)
	}
	if node.State&diskEpochBit != 0 {
		node.DiskEpoch = Epoch(d.readUint(math.MaxUint64))
	}
	node.ResumesDraining, node.IsJoining = node.State&resumesDrainingBit != 0, node.State&joiningBit != 0
	node.GrowsOnJoin = node.State&growsOnJoinBit != 0
	node.State &^= nodeFlagBits
}

func (d *decoder) readController(controller *Controller) {
	*controller = Controller{
		Name:     d.readString(),
		Region:   d.readInt(RegionCount - 1),
		Endpoint: Endpoint{Address: d.readString(), ExternalAddress: d.readString()},
		PeerURL:  d.readString(),
	}
}

func (d *decoder) readSetting(setting *Setting) {
	*setting = Setting{Key: d.readString(), Node: NodeIndex(d.readInt(math.MaxInt32) - 1), Value: d.readString()}
}

func (d *decoder) readExchange(exchange *Exchange) {
	*exchange = Exchange{
		Donor:       d.readInt(math.MaxInt32),
		Receiver:    d.readInt(math.MaxInt32),
		SizeBytes:   int64(d.readUint(math.MaxInt64)),
		Phase:       ExchangePhase(d.readUint(uint64(ExchangeMoving))),
		IsCancelled: d.readUint(1) == 1,
		MergedAt:    Epoch(d.readUint(math.MaxUint64)),
		Groups:      readIndexes[uint32](d),
		DonorNodes:  readIndexes[NodeIndex](d),
		DonorGroups: readIndexes[uint32](d),
	}
}

func readIndexes[T NodeIndex | uint32](d *decoder) (indexes []T) {
	for range d.readInt(len(d.data)) {
		indexes = append(indexes, T(d.readUint(math.MaxInt32)))
	}
	return indexes
}

func (d *decoder) readGroup(group *Group) {
	group.Cell = d.readInt(math.MaxInt32)
	weight := d.readUint(math.MaxUint32 | unmovedSlotsBit | exchangedBit)
	group.UploadWeight, group.UnmovedSlots, group.WasExchanged = uint32(weight), 0, weight&exchangedBit != 0
	if weight&unmovedSlotsBit != 0 {
		group.UnmovedSlots = SlotSet(d.readUint(math.MaxUint64))
	}
	group.Created = Epoch(d.readUint(math.MaxUint64))
	group.Version = Epoch(d.readUint(math.MaxUint64))
	changed := SlotSet(d.readUint(1<<(RegionCount*MaxWidth) - 1))
	slotCount := cmp.Or(len(group.Slots), changed.Count()) // A new group lists all its slots.
	if changed>>slotCount != 0 {
		d.setError("new group lacks slots, or a group's width changes")
	}
	if changed == 0 || d.err != nil {
		return
	}
	slots := make([]Slot, slotCount)
	copy(slots, group.Slots)
	for index := range changed.All() {
		value := d.readUint(math.MaxUint32)
		slots[index] = Slot{Node: NodeIndex(value >> 1), Previous: NoNode}
		if value&1 == 1 {
			slots[index].Previous = NodeIndex(d.readUint(math.MaxInt32))
		}
	}
	group.Slots = slots
}
