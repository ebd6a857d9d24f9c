package wire

// VerifyReplicas makes the receiver read each of its replicas back, whole and from the device. Release 0.4.0 lacks it.
const VerifyReplicas Method[IDList, StatusList] = 58
