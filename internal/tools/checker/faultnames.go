package checker

// getFaultName returns the name under which Report.Faults counts an event, or "" if the event injects no fault.
func getFaultName(event Event, regionsByNode map[string]string) string {
	scope := "region"
	if len(event.Targets) > 0 && regionsByNode[event.Targets[0]] != "" {
		scope = "machine"
	}
	switch operation := event.Operation; {
	case operation == OperationCut && len(event.Targets) > 1:
		return "cut link"
	case operation == OperationKill, operation == OperationWipe, operation == OperationPause, operation == OperationCut:
		return string(operation) + " " + scope
	case operation == OperationRemove:
		return "replace machine"
	case operation == OperationRestart && len(event.Targets) > 1:
		return "restart survivors"
	case operation == OperationLimit:
		return "limit links"
	case operation == OperationDisk && event.IsLasting:
		return "lasting " + event.DiskFault + " disk"
	case operation == OperationDisk && event.DiskFault != diskHealthy:
		return event.DiskFault + " disks of " + scope
	}
	return ""
}
