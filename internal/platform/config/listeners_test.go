package config

import "testing"

func TestCheckNodeListeners(t *testing.T) {
	for adminAddress, isValid := range map[string]bool{
		":7001": true, "127.0.0.2:7000": true, "127.0.0.1:0": true, "": true,
		"127.0.0.1:7000": false, ":7000": false, "[::]:7000": false, "127.0.0..1:7001": false,
	} {
		configuration := Default()
		configuration.Network.ListenAddress, configuration.HTTP.ListenAddress = "127.0.0.1:0", "127.0.0.1:7000"
		configuration.Admin.ListenAddress = adminAddress
		if err := configuration.CheckNodeListeners(); (err == nil) != isValid {
			t.Errorf("adminAddress=%q err=%v", adminAddress, err)
		}
	}
}
