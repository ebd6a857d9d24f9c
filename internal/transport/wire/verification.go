package wire

// VerifyReplicas makes the receiver read each of its replicas back, whole and from the device.
const VerifyReplicas Method[IDList, StatusList] = 58
